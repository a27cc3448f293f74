"""How long a user waits for the planner, against another version."""

import os
import random
import resource
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from planning import VARYING, eight_modes, spots
from programs import ROOT, example, json_from, print_head, print_row, settings

BASELINE = "5ec6ec6"
# The payloads of seven LTE modes, in bytes.
MODE_BYTES = (305, 637, 871, 1328, 1840, 2427, 3364)


@dataclass
class Question:
    name: str
    words: list[object]
    # The share of 0.5.0's time that it should take.
    goal: float | None = None
    cores: int | None = None


@dataclass
class Timing:
    wall: float
    cpu: float
    min_budget: int | None


def traces_in_modes(directory: Path) -> Path:
    """Four groups, with a trace of five minutes in each mode. The budget is too small."""
    draw = random.Random(1)
    text = "budget = 300\n[video]\nlayer_kbps = [300, 1000, 2000, 4000]\n"
    for mode, size in enumerate(MODE_BYTES):
        text += f'[[mode]]\nname = "m{mode}"\npacket_bytes = {size}\n'
    for rank in range(4):
        text += f'[[group]]\nname = "g{rank}"\nphones = 10000\ntarget_layer = {4 - rank}\n'
        for mode in range(len(MODE_BYTES)):
            loss, trace = min(0.95, 0.004 * 1.9 ** (mode + 1.5 * rank)), ""
            while len(trace) < 30_000:
                trace += "0" * round(draw.expovariate(loss / (3 * (1 - loss))))
                trace += "1" * round(draw.expovariate(1 / 3))
            name = f"g{rank}-m{mode}.txt"
            (directory / name).write_text(trace[:30_000] + "\n")
            text += f'mode_trace.m{mode} = {{ file = "{name}", '
            text += 'format = "1-is-lost", interval_ms = 10 }\n'
    file = directory / "traces-in-modes.toml"
    file.write_text(text)
    return file


def questions(directory: Path, others: list[Path]) -> list[Question]:
    kestrel, match = example("kestrel-arena"), example("full-match")
    too_much = [ROOT / "bench/seven-modes.toml", *settings("video.layer_kbps=[498,1494,2988]")]
    sweep = ["sweep", example("long-fades"), "--vary", "budget=1000:2100:100"]
    return [
        Question("kestrel-arena", ["plan", kestrel], 0.5 / 4.5),
        Question("full-match", ["plan", match], 2 / 14),
        Question("Its first 300 segments, refused", ["plan", match, "--segments", 300], 3 / 22),
        Question("Seven modes, refused, on four cores", ["plan", *too_much], 10 / 139, 4),
        Question("The same with traces", ["plan", traces_in_modes(directory)], 10 / 139, 4),
        *(Question(file.stem, ["plan", file], 1.5 / 4.5) for file in others),
        Question("tight-cell, `--compare`", ["plan", example("tight-cell"), "--compare"]),
        Question("long-fades, a sweep of 12 budgets", sweep),
        Question("Eight modes, 5,400 segments", ["plan", eight_modes(directory), *VARYING]),
        Question("3,000 spots", ["plan", spots(directory, 3000)]),
    ]


def cpu_of_children() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def ask(program: Path, question: Question) -> Timing:
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(allowed)[: question.cores])
    with tempfile.TemporaryDirectory() as folder:
        out = ["--out", folder] if question.words[0] == "sweep" else []
        start, cpu = time.monotonic(), cpu_of_children()
        answer = json_from(program, *question.words, *out, "--json")
        timing = Timing(time.monotonic() - start, cpu_of_children() - cpu, answer.get("min_budget"))
    os.sched_setaffinity(0, allowed)
    return timing


def cells(timings: list[Timing]) -> list[object]:
    walls = [timing.wall for timing in timings]
    return [
        f"{median(walls):.2f} ({min(walls):.2f} to {max(walls):.2f})",
        f"{median(timing.cpu for timing in timings):.1f}",
        timings[0].min_budget or "",
    ]


def print_table(layercast: Path, other: Path, others: list[Path], repeats: int) -> None:
    """`others` are further scenario files, such as a real match. The programs take turns."""
    title = f"Seconds for an answer on {len(os.sched_getaffinity(0))} cores. Before is {other}."
    each = ("CPU", "min_budget")
    print_head(title, "Question", "Before", *each, "Now", *each, "Ratio", "Goal")
    with tempfile.TemporaryDirectory() as directory:
        for question in questions(Path(directory), others):
            pairs = [(ask(other, question), ask(layercast, question)) for _ in range(repeats)]
            before, now = (list(timings) for timings in zip(*pairs))
            ratio = median(timing.wall for timing in now) / median(timing.wall for timing in before)
            goal = f"{question.goal:.2f}" if question.goal else ""
            print_row(question.name, *cells(before), *cells(now), f"{ratio:.2f}", goal)
