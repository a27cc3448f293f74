"""All the CPU of `simulate` for each phone and segment, beside the peer and other versions."""

import math
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean, median
from typing import Any

from peers import Peer
from programs import Failed, example, json_from, print_head, print_rows, settings, spread
from programs import verdict_of

TITLE = """Microseconds for each phone and segment: the median, and each of the alternating runs.
Then the slots, and how many times Layercast's time that is."""
# How far above its own smallest budget each version runs.
MARGIN = 0.005


@dataclass(frozen=True)
class Work:
    name: str
    scenario: Path
    changes: tuple[str, ...] = ()
    phones: int | None = None
    is_at_margin: bool = True
    has_peer: bool = False

    def options_for(self, program: Path) -> tuple[list[object], int]:
        """With the budget that this version gets."""
        options: list[object] = [self.scenario, *settings(*self.changes)]
        options += ["--phones", self.phones] if self.phones else []
        plan = json_from(program, "plan", *options, "--json")
        tight = math.ceil(plan["min_budget"] * (1 + MARGIN))
        budget = tight if self.is_at_margin else plan["budget"]
        return [*options, *settings(f"budget={budget}")], budget


KESTREL, TIGHT = example("kestrel-arena"), example("tight-cell")
CROWDS = [
    Work(name, example(name), has_peer=True)
    for name in ("kestrel-arena", "tight-cell", "same-average")
]
FIVE_TIMES = ("video.layer_kbps=[1500,5000,10000,20000]", "budget=7500")
GOALS = [
    *CROWDS,
    *(Work(f"{work.name}, 750 ms", work.scenario, ("spread_ms=750",)) for work in CROWDS),
    Work("kestrel-arena, 2,500 slots", KESTREL, is_at_margin=False),
    Work("kestrel-arena, five times the bitrate", KESTREL, FIVE_TIMES, phones=8000),
]


def other_works(crowds: list[Path], matches: list[Path]) -> list[Work]:
    return [
        Work("long-fades", example("long-fades"), phones=40_000),
        Work("tight-cell, 1,400 bytes", TIGHT, ("packet_bytes=1400",)),
        Work("tight-cell, 200 bytes", TIGHT, ("packet_bytes=200", "budget=4000"), phones=15_000),
        Work("tight-cell, systematic", TIGHT, ("coding.scheme=systematic",), phones=10_000),
        Work("kestrel-arena, no loss", KESTREL, ("group.*.loss=0",), is_at_margin=False),
        Work("kestrel-arena, 0.1% loss", KESTREL, ("group.*.loss=0.001",), is_at_margin=False),
        Work("measured-venue", example("measured-venue/venue"), ("segments=30",), phones=100_000),
        *(Work(file.stem, file) for file in crowds),
        *(
            Work(f"{file.stem}, 300 segments", file, ("segments=300",), phones=4000)
            for file in (example("full-match"), *matches)
        ),
    ]


@dataclass
class Series:
    """One version's runs of one work."""

    program: Path
    work: Work
    kernel: str | None
    options: list[object] = field(default_factory=list)
    budget: int = 0
    times: list[float] = field(default_factory=list)

    def run_again(self) -> Any:
        if not self.options:
            self.options, self.budget = self.work.options_for(self.program)
        command = (self.program, "simulate", *self.options, "--threads", 1)
        verdict = verdict_of(*command, kernel=self.kernel)
        failed = verdict["causes"].get("failed", 0)
        if verdict["verdict"] != "kept" or failed:
            raise Failed(f"{verdict['verdict']}, {failed} failed", command, "")
        self.times.append(verdict["process_seconds"] * 1e6 / verdict["outcomes"])
        return verdict


def peer_microseconds(peer: Peer, ours: Series, verdict: Any) -> float:
    """Decoding alone, at each group's mean loss, for the layers that our phones reached."""
    plan = json_from(ours.program, "plan", *ours.options, "--json")
    layers = [layer["source_packets"] for layer in plan["layers"]]
    scenario = tomllib.loads(ours.work.scenario.read_text())
    total = 0.0
    for group, judged in zip(scenario["group"], verdict["groups"]):
        loss = mean(group["loss"]) if isinstance(group["loss"], list) else group["loss"]
        times = peer.microseconds(layers, loss)
        total += sum(n * sum(times[:top]) for top, n in enumerate(judged["layer_counts"]))
    return total / int(verdict["outcomes"])


def time_alternately(series: list[Series], peer: Peer, repeats: int) -> list[str]:
    """The first series is ours, and must give right answers. A rival's failure fills its cell."""
    ours, *rivals = series
    peer_times = []
    failures: dict[Path, str] = {}
    for _ in range(repeats):
        verdict = ours.run_again()
        if ours.work.has_peer:
            peer_times.append(peer_microseconds(peer, ours, verdict))
        for rival in rivals:
            try:
                rival.run_again()
            except Failed as failure:
                failures[rival.program] = failure.kind

    def ratio(times: list[float]) -> str:
        return f"{median(times) / median(ours.times):.2f}x"

    def cell(one: Series) -> str:
        return f"{spread(one.times)} at {one.budget}"

    return [
        cell(ours),
        f"{spread(peer_times)}, {ratio(peer_times)}" if peer_times else "",
        *(failures.get(one.program) or f"{cell(one)}, {ratio(one.times)}" for one in rivals),
    ]


def compare(
    works: list[Work], programs: dict[str, Path], peer: Peer, repeats: int, kernel: str | None
) -> None:
    def row(work: Work) -> list[str]:
        series = [Series(program, work, kernel) for program in programs.values()]
        return [work.name, *time_alternately(series, peer, repeats)]

    ours, *others = programs
    print_head(TITLE, "Work", ours, peer.name, *others)
    print_rows(row, works)
