"""The planner's budgets and its times on one core, for whole matches and for hard cases."""

import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from programs import Cores, example, json_from, print_head, print_row, settings

COLUMNS = ("min_budget", "peak_budget", "`plan`, s", "First plan, s", "Start from a hint, ms")
SEGMENT_COLUMNS = ("Further segment, ms", "99%", "Most")
VARYING = ["--segments", 5400, *settings("video.variation=0.2", "shed_peaks=true")]
# The payloads of eight LTE modes, in bytes.
MODE_BYTES = (549, 775, 999, 1239, 1620, 1908, 2481, 3182)


def eight_modes(directory: Path) -> Path:
    """Each faster mode is lost more often, and the more so in worse seats."""
    text = "budget = 900\n[video]\nlayer_kbps = [300, 1000, 2000, 4000]\n"
    for mode, size in enumerate(MODE_BYTES):
        text += f'[[mode]]\nname = "m{mode}"\npacket_bytes = {size}\n'
    for rank in range(4):
        losses = (min(1, 0.002 * 1.8 ** (mode + 1.5 * rank)) for mode in range(len(MODE_BYTES)))
        by_mode = ", ".join(f"m{mode} = {loss:.4f}" for mode, loss in enumerate(losses))
        text += f'[[group]]\nname = "g{rank}"\nphones = 10000\ntarget_layer = {4 - rank}\n'
        text += f"loss = [{0.05 * rank + 0.01:.2f}, {0.05 * rank + 0.06:.2f}]\n"
        text += f"burst_ms = {20 + 40 * rank}\nmode_loss = {{ {by_mode} }}\n"
    file = directory / "eight-modes.toml"
    file.write_text(text)
    return file


def spots(directory: Path, count: int) -> Path:
    """One group on so many traces of a minute, with 2% to 20% loss in fades of 80 ms."""
    folder = directory / f"spots-{count}"
    folder.mkdir()
    draw = random.Random(1)
    for spot in range(count):
        loss, trace = draw.uniform(0.02, 0.2), ""
        while len(trace) < 3000:
            trace += "0" * round(draw.expovariate(loss / (4 * (1 - loss))))
            trace += "1" * round(draw.expovariate(1 / 4))
        (folder / f"{spot}.txt").write_text(trace[:3000] + "\n")
    file = folder / "cell.toml"
    file.write_text(
        "budget = 500\n[video]\nlayer_kbps = [300, 1000, 2000]\n"
        '[[group]]\nname = "all"\nphones = 30000\ntarget_layer = 3\n'
        'trace = { file = "*.txt", format = "1-is-lost", interval_ms = 20 }\n'
    )
    return file


def cases(directory: Path) -> dict[str, list[object]]:
    match, kestrel = example("full-match"), example("kestrel-arena")
    return {
        "full-match": [match],
        'full-match, protect = "group"': [match, *settings("protect=group")],
        "kestrel-arena": [kestrel],
        "kestrel-arena, 5,400 segments, variation 0.2": [kestrel, *VARYING],
        "Eight modes, 5,400 segments, variation 0.2": [eight_modes(directory), *VARYING],
        "300 spots": [spots(directory, 300)],
        "3,000 spots": [spots(directory, 3000)],
    }


def measure(layercast: Path, bench: Path, options: list[object], repeats: int) -> list[object]:
    seconds = []
    for _ in range(repeats):
        start = time.monotonic()
        plan = json_from(layercast, "plan", *options, "--json")
        seconds.append(time.monotonic() - start)
    runs = [json_from(bench, *options) for _ in range(repeats)]
    times = {key: median(run[key] for run in runs) for key in runs[0]}
    return [
        plan["min_budget"],
        plan["peak_budget"],
        f"{median(seconds):.1f}",
        f"{times['first_plan_ms'] / 1000:.1f}",
        f"{times['start_from_hint_ms']:.0f}",
        *(f"{times[f'segment_{key}_ms']:.2f}" for key in ("median", "p99", "max")),
    ]


def print_table(layercast: Path, bench: Path, others: list[Path], repeats: int) -> None:
    """`others` are scenario files to measure too."""
    cores = Cores()

    def on_one_core(options: list[object]) -> list[object]:
        with cores.one():
            return measure(layercast, bench, options, repeats)

    title = "Planning on one core. A further segment is a tower's, with its code and schedule."
    print_head(title, "Scenario", *COLUMNS, *SEGMENT_COLUMNS)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(cores.count) as pool:
        named = cases(Path(directory)) | {file.stem: [file] for file in others}
        for name, cells in zip(named, pool.map(on_one_core, named.values())):
            print_row(name, *cells)
