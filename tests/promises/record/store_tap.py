"""Reads the plans around the air from every store member, over and over."""

import contextlib
import ssl
import threading

import zstandard

from promises.cluster import VERSION, Node
from promises.etcd import UNANSWERED, Member
from promises.history import Committed, Log, Outage, Uncommitted, now
from promises.plans import Plan
from promises.record.air_tap import AirTap
from promises.schema import message

POLL_S = 0.25
PATIENCE_S = 1.0
SHORTEST_OUTAGE_S = 1.5
PLANS_PER_READ = 64
# A store that is being rebuilt lacks this key until it is whole.
OPEN = (f"open/{VERSION}", f"open/{VERSION}\0")
RUNS = ("runs/", "runs0")


class Quorum:
    """Notes the times in which no member answered."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._lock = threading.Lock()
        self._last: float | None = None

    def end_silence(self) -> None:
        with self._lock:
            last, self._last = self._last, now()
            if last is not None and self._last - last > SHORTEST_OUTAGE_S:
                self._log.add(Outage(last, "store", self._last))


class StoreTap:
    def __init__(
        self, node: Node, tls: ssl.SSLContext, air: AirTap, quorum: Quorum, log: Log
    ) -> None:
        self._name = node.name
        self._member = Member(node, tls, PATIENCE_S)
        self._air = air
        self._quorum = quorum
        self._log = log
        self._run = 0
        self._seen: set[int] = set()
        self._lacking: set[int] = set()

    def watch(self, stop: threading.Event) -> None:
        """Until `stop`. It then reads all plans once more, in case one was changed or forgotten."""
        first, run = 0, 0
        while not stop.wait(POLL_S):
            on_air = self._air.newest.get(run, 0)
            with contextlib.suppress(*UNANSWERED):
                self._read(first)
                first = min(first + PLANS_PER_READ, max(0, on_air - 1))
            if run != self._run:
                first, run = 0, self._run
        with contextlib.suppress(*UNANSWERED):
            for first in range(0, self._air.newest.get(run, 0) + 1, PLANS_PER_READ):
                self._read(first)

    def _read(self, first: int) -> None:
        beyond = first + PLANS_PER_READ
        asked = now()
        records = self._member.read([OPEN, RUNS, (self._key(first), self._key(beyond))])
        if OPEN[0] not in records:
            raise ConnectionError("the store is not open")
        self._quorum.end_silence()
        newest = max((key for key in records if key.startswith(RUNS[0])), default=None)
        if newest and (run := message("StoredRun").FromString(records[newest]).id) != self._run:
            self._run = run
            return
        for segment in range(first, beyond):
            if stored := records.get(self._key(segment)):
                self._note(Plan.parse(zstandard.decompress(stored)), segment)
            elif self._air.first_aired.get((self._run, segment), asked) < asked:
                self._note_lack(segment, asked)

    def _note(self, plan: Plan, segment: int) -> None:
        if plan.digest not in self._seen:
            self._seen.add(plan.digest)
            self._log.add(Committed(now(), self._name, self._run, segment, plan.digest, plan.shape))

    def _note_lack(self, segment: int, asked: float) -> None:
        if segment not in self._lacking:
            self._lacking.add(segment)
            self._log.add(Uncommitted(asked, self._name, self._run, segment))

    def _key(self, segment: int) -> str:
        return f"plans/{self._run:016x}/{segment:010}"
