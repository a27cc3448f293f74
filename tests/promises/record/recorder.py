"""Taps both towers, every store member and every collector, on one clock."""

import asyncio
import signal
import threading
from pathlib import Path

from promises.cluster import Cluster
from promises.history import Log, Placed, now
from promises.record.air_tap import AirTap
from promises.record.collector_tap import CollectorTap
from promises.record.store_tap import Quorum, StoreTap
from promises.schema import message

RECORD_FILE = "recorder.jsonl"


async def record(cluster: Cluster, history: Path) -> None:
    """Until SIGTERM or SIGINT, when it takes stock of the store and the collectors."""
    message("FeedMessage")  # Fails now, not in mid-run, if the .proto files cannot be compiled.
    log, tls = Log(history / RECORD_FILE), cluster.tls()
    for node in cluster.nodes:
        log.add(Placed(now(), node.name, node.address))
    air, quorum, stop = AirTap(tls, log), Quorum(log), threading.Event()
    stores = [StoreTap(node, tls, air, quorum, log) for node in cluster.with_role("store")]
    collectors = [CollectorTap(node, tls, log) for node in cluster.with_role("collector")]
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    try:
        async with asyncio.TaskGroup() as tasks:
            listeners = [air.listen(tower) for tower in cluster.with_role("tower")]
            listeners += [collector.listen() for collector in collectors]
            listening = [tasks.create_task(listener) for listener in listeners]
            await asyncio.gather(*(asyncio.to_thread(store.watch, stop) for store in stores))
            quorum.end_silence()
            await asyncio.gather(*(collector.take_stock() for collector in collectors))
            for task in listening:
                task.cancel()
    finally:
        stop.set()
        air.close()
