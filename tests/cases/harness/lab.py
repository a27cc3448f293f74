"""A cluster in the lab of tests/promises, which a case leads step by step."""

import contextlib
import re
import sqlite3
import tempfile
import threading
import time
import uuid
from collections import defaultdict
from pathlib import Path

from cases.harness.case import DATA, PROGRAM, TMP, Unsure, enter_namespaces, need, wait_for, write
from cases.harness.cluster import COLLECTORS, TOWERS, Operator
from cases.harness.commands import rows
from promises.faults import Fault
from promises.history import now
from promises.lab.conditions import PERFECT
from promises.lab.lab import Lab
from promises.lab.node import stopped


def on(targets, kind, start, end, *peers):
    each = (targets,) if isinstance(targets, str) else targets
    return [Fault(target, kind, start, end, peers) for target in each]


def flip(database, query, offset, mask):
    """Changes a bit of a file that nobody has open, inside the value that `query` selects."""
    with contextlib.closing(sqlite3.connect(database)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        value = connection.execute(query).fetchone()[0]
    content = bytearray(database.read_bytes())
    for found in re.finditer(re.escape(value), content):
        changed = content.copy()
        changed[found.start() + offset % len(value)] ^= mask
        with tempfile.NamedTemporaryFile(dir=database.parent) as trial:
            Path(trial.name).write_bytes(changed)
            copy = sqlite3.connect(f"file:{trial.name}?immutable=1", uri=True)
            with contextlib.closing(copy):
                if copy.execute(query).fetchone()[0] != value:
                    return database.write_bytes(changed)
    raise Unsure(f"found no place for the wrong bit in {database.name}")


class LabCluster(Operator):
    """It enters namespaces, so make it first. `faults` are all that will strike disks."""

    def __init__(self, hosts, faults=(), lodgers=None, conditions=PERFECT):
        enter_namespaces()
        super().__init__(TMP, DATA / "one-group.toml", ["--receivers-per-host=1"])
        self.hosts = hosts
        self.lab = Lab(PROGRAM, TMP, hosts, list(faults), conditions, False, lodgers or {})

    def start(self):
        threading.Thread(target=self._tend, daemon=True).start()
        need(wait_for(lambda: self.lab.store_leader() is not None, 40), "the store did not start")
        self.lab.keep_old_copies()
        return self

    def _tend(self):
        while True:
            self.lab.tend()
            time.sleep(0.02)

    def data(self, node):
        return self.lab.nodes[node].disk.data

    def killed(self, node):
        return self.lab.nodes[node].killed()

    def reboot_next(self, name):
        """Its next process finds another boot id, as after a loss of power."""
        boot_id = write("boot_id", f"{uuid.uuid4()}\n")
        script = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id; exec "$@"'
        node = self.lab.nodes[name]
        node._command = ["unshare", "--mount", "sh", "-ec", script, "sh", *node._command]

    def lose_power_unconfirmed(self, segment):
        """The towers pause until host-1 has delivered that batch. It then loses power for 1 s."""
        query = "SELECT 1 FROM reports JOIN writers ON number = writer WHERE host = 0"

        def has_batch(collector):
            file = self.data(collector) / "reports.db"
            with contextlib.closing(sqlite3.connect(f"file:{file}?mode=ro", uri=True)) as database:
                return bool(database.execute(f"{query} AND segment = ?", [segment]).fetchone())

        self.reboot_next("host-1")
        with contextlib.ExitStack() as down:
            with stopped([pid for tower in TOWERS for pid in self.lab.nodes[tower].pids()]):
                delivered = wait_for(lambda: sum(map(has_batch, COLLECTORS)) >= 2, 30, 0.02)
                need(delivered, "the batch did not come")
                down.enter_context(self.killed("host-1"))
            time.sleep(1)

    def air(self, name, *options, wait_s=12, **how):
        return self.run(name, f"--wait={wait_s}", *options, **how).on_air()

    def strike(self, faults, run):
        """Returns the threads, which end with their faults."""
        zero = now() - (time.monotonic() - run.zero)
        threads = [
            threading.Thread(target=self.lab.strike, args=[fault.shifted(zero)], daemon=True)
            for fault in faults
        ]
        for thread in threads:
            thread.start()
        return threads

    def rehearse(self, name, faults, *options, **how):
        """The operator's verdict."""
        run = self.air(name, *options, **how)
        for thread in self.strike(faults, run):
            thread.join()
        return run.result()

    def fetched(self, name, *options, wait_s=8):
        """It has `error` in place of `verdict` after a failure."""
        return self.fetch(name, f"--wait={wait_s}", *options).json

    def tell(self, name, verdict):
        """Prints what befell host-1, but for the radio's losses."""
        segments = defaultdict(set)
        for row in rows(name):
            kind = row.absent or row.cause
            if row.phone % self.hosts == 0 and kind not in ("none", "loss", "rank"):
                segments[kind].add(row.segment)
        harm = {kind: sorted(found) for kind, found in segments.items()}
        print(
            f"{name}: {verdict['verdict']}, {verdict['absent']} absent, "
            f"{verdict['unreported']} unreported; host-1: {harm or 'no harm'}",
            flush=True,
        )
