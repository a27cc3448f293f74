"""Measures stalls of the whole machine, such as a hypervisor causes.

See journal/decisions/machine-stalls.md.
"""

import os
import subprocess
import tempfile
from collections.abc import Set
from dataclasses import dataclass
from pathlib import Path

from promises.faults import MACHINE, Fault, Kind, Span
from promises.history import from_monotonic_clock
from promises.lab.tools import compile_c

# Names cores on which no test runs, with commas between them.
OUTSIDE_CORES = "LAYERCAST_WITNESS_CORES"
# A host may take 50 ms for a pause, and the witness can miss the first 5 of those.
SHORTEST_STALL_S = 0.04


@dataclass(frozen=True)
class Delay:
    """A thread on this core woke late. It ran or waited for the CPU for `busy_s` of that."""

    core: int
    due: float
    woke: float
    busy_s: float


def stalls_in(delays: list[Delay], own: Set[int], outside: Set[int]) -> list[Span]:
    """When no core ran its thread, and load cannot have been why.

    A core outside must show the latter. If there is none, any may.
    """
    spans: list[Span] = []
    proofs = ((d.due, d.woke - d.busy_s) for d in delays if d.core in (outside or own))
    for start, end in sorted(proofs):
        if spans and start <= spans[-1][1]:
            spans[-1] = spans[-1][0], max(spans[-1][1], end)
        else:
            spans.append((start, end))
    for core in own | outside:
        late = [delay for delay in delays if delay.core == core]
        shared = ((max(start, d.due), min(end, d.woke)) for start, end in spans for d in late)
        spans = [(start, end) for start, end in shared if end - start >= SHORTEST_STALL_S]
    return spans


class Witness:
    """It watches this process's cores and those outside, until `stop` or this process's end."""

    def __init__(self) -> None:
        self._own = os.sched_getaffinity(0)
        named = os.environ.get(OUTSIDE_CORES, "").split(",")
        self._outside = {int(core) for core in named if core} - self._own
        self._output = tempfile.TemporaryFile()
        # Those of single cores too, once it has stopped.
        self.delays: list[Delay] = []
        numbers = map(str, [round(SHORTEST_STALL_S * 1e6), *self._own, *self._outside])
        with tempfile.TemporaryDirectory() as scratch:
            self._process = subprocess.Popen(
                [compile_c("witness", Path(scratch), "-pthread"), *numbers],
                stdin=subprocess.PIPE,
                stdout=self._output,
                stderr=subprocess.PIPE,
                # Linux shares the CPU between sessions first, so it seldom waits for one.
                start_new_session=True,
            )
        assert self._process.stderr is not None
        if complaint := self._process.stderr.read():
            raise RuntimeError(f"{complaint.decode().strip()}: see {OUTSIDE_CORES}")

    @property
    def pid(self) -> int:
        return self._process.pid

    def stop(self) -> list[Fault]:
        """Returns each stall as a pause of the machine."""
        with self._process:
            self._process.kill()
        self._output.seek(0)
        self.delays = [
            Delay(core, from_monotonic_clock(due), from_monotonic_clock(woke), busy / 1e9)
            for core, due, woke, busy in (map(int, line.split()) for line in self._output)
        ]
        stalls = stalls_in(self.delays, self._own, self._outside)
        return [Fault(MACHINE, Kind.PAUSE, *stall) for stall in stalls]
