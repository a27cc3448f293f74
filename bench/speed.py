"""All the CPU of `simulate` for each phone and segment, beside the peer and other versions."""

import math
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import mean, median
from typing import Any

from peers import Peer
from programs import Cores, example, json_from, print_head, print_row, settings, spread, verdict_of


@dataclass(frozen=True)
class Work:
    name: str
    scenario: str
    changes: tuple[str, ...] = ()
    # How far above each program's own smallest budget it runs. None keeps the scenario's budget.
    margin: float | None = 0.005
    kernel: str | None = None
    packet_bytes: int = 1000

    def options(self) -> list[object]:
        return [
            example(self.scenario),
            *settings(f"packet_bytes={self.packet_bytes}", *self.changes),
        ]

    def sized_for(self, program: Path) -> tuple["Work", int]:
        plan = json_from(program, "plan", *self.options(), "--json")
        if self.margin is None:
            return self, plan["budget"]
        budget = math.ceil(plan["min_budget"] * (1 + self.margin))
        return replace(self, changes=(*self.changes, f"budget={budget}")), budget


KESTREL = Work("kestrel-arena", "kestrel-arena")
TIGHT = Work("tight-cell", "tight-cell")
CROWDS = [KESTREL, TIGHT, Work("same-average", "same-average")]
FIVE_TIMES = ("video.layer_kbps=[1500,5000,10000,20000]", "budget=7500")

GOALS = [
    *CROWDS,
    Work("kestrel-arena, 2,500 slots", "kestrel-arena", margin=None),
    Work("kestrel-arena, five times the bitrate", "kestrel-arena", FIVE_TIMES),
]
WITHOUT_GFNI = [replace(work, kernel="avx2") for work in GOALS]
OTHER_CROWDS = [
    Work("long-fades", "long-fades"),
    Work("full-match, the first 30 segments", "full-match", ("segments=30",)),
    Work("tight-cell, five layers", "tight-cell", ("video.layer_kbps=[500,900,1800,3000,4200]",)),
    Work("tight-cell, 1,400-byte packets", "tight-cell", packet_bytes=1400),
    Work("tight-cell, 200-byte packets", "tight-cell", packet_bytes=200),
]


def peer_microseconds(peer: Peer, program: Path, work: Work, verdict: Any) -> float:
    """Decoding alone, at each group's mean loss, for the layers that our phones reached."""
    plan = json_from(program, "plan", *work.options(), "--json")
    layers = [layer["source_packets"] for layer in plan["layers"]]
    scenario = tomllib.loads(example(work.scenario).read_text())
    total = 0.0
    for group, judged in zip(scenario["group"], verdict["groups"]):
        loss = mean(group["loss"]) if isinstance(group["loss"], list) else group["loss"]
        times = peer.microseconds(layers, loss, work.packet_bytes)
        total += sum(n * sum(times[:top]) for top, n in enumerate(judged["layer_counts"]))
    return total / int(verdict["phones"] * verdict["segments"])


def time_alternately(work: Work, programs: list[Path], peer: Peer, repeats: int) -> list[str]:
    """The cells of one row. The first program is ours."""
    sized = [work.sized_for(program) for program in programs]
    times: list[list[float]] = [[] for _ in programs]
    peer_times = []
    for _ in range(repeats):
        for program, (own, _budget), series in zip(programs, sized, times):
            command = ["simulate", *own.options(), "--threads", 1]
            verdict = verdict_of(program, *command, kernel=work.kernel)
            series.append(verdict["microseconds"])
            if series is times[0]:
                peer_times.append(peer_microseconds(peer, program, own, verdict))

    def against(series: list[float]) -> str:
        return f"{spread(series)}, {median(series) / median(times[0]):.2f}x"

    others = [f"{against(series)} at {budget}" for series, (_, budget) in zip(times, sized)][1:]
    return [work.name, str(sized[0][1]), spread(times[0]), against(peer_times), *others]


def compare(works: list[Work], programs: dict[str, Path], peer: Peer, repeats: int) -> None:
    title = "Microseconds per phone-segment: the median of alternating runs, and their range."
    ours, *others = programs
    print_head(title, "Work", "Slots", ours, peer.name, *others)
    cores = Cores()

    def row(work: Work) -> list[str]:
        with cores.one():
            return time_alternately(work, list(programs.values()), peer, repeats)

    with ThreadPoolExecutor(cores.count) as pool:
        for cells in pool.map(row, works):
            print_row(*cells)
