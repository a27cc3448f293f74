"""Stops a receiver while it is playing its phones, for a little longer than the margin."""

import mmap
import time

import numpy as np

from promises.faults import Fault, Kind
from promises.history import Log, Stopped, now
from promises.lab.node import LabNode, is_stopped, stopped
from promises.lab.ring_tap import shared_memory
from promises.run_directory import Settings

TABLES = "/memfd:layercast-tables"
# A receiver's table has a few words of status, and then one for each result.
STATUS_WORDS = 3
# Above these a result has its segment, counted from 1.
VALUE_BITS = 44
# In a run with stand-ins, a phone has this value from its cohort's start until its result.
BEGUN = 2**VALUE_BITS - 1
POLL_S = 0.002
BEYOND_THE_MARGIN_S = 0.002


def stop_at_work(
    host: LabNode, receiver: int, settings: Settings, start: float, log: Log
) -> list[Fault]:
    """Once in each segment of the run that starts then. No other fault may strike the host.

    It goes by the count of results alone, and takes no receiver's word for when a cohort runs.
    """
    name, (pid,) = host.node.name, host.pids(str(receiver))
    with next(shared_memory(host.pids("host")[0], TABLES)).open("rb") as file:
        tables = np.frombuffer(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ), np.uint64)
    results = tables.reshape(settings.receivers_per_host, -1)[receiver, STATUS_WORDS:]
    seats = settings.phones_of(int(name.removeprefix("host-")) - 1, receiver)
    phones = len(np.arange(settings.phones)[seats])

    def played(segment: int) -> int:
        segments, values = np.divmod(results, np.uint64(2**VALUE_BITS))
        return int(np.count_nonzero((segments == segment + 1) & (values != BEGUN)))

    pauses = []
    for segment in range(settings.segments):
        opening = start + settings.opening_s(segment)
        time.sleep(max(0.0, opening - now()))
        # The first cohorts are small.
        while played(segment) < phones // 8 and now() < opening + settings.segment_s / 2:
            time.sleep(POLL_S)
        began = now()
        with stopped([pid]):
            while not is_stopped(pid) and now() < began + settings.segment_s:
                time.sleep(POLL_S)
            if 0 < played(segment) < phones:
                log.add(Stopped(now(), name, settings.run, segment, receiver))
            time.sleep(settings.margin_s + BEYOND_THE_MARGIN_S)
            pauses.append(Fault(f"{name}/{receiver}", Kind.PAUSE, began, now()))
    return pauses
