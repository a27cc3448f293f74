"""The planner's budgets and its times on one core, beside those of other versions."""

from pathlib import Path
from statistics import median

from programs import Failed, example, json_from, print_head, print_rows, settings, spread
from scenarios import eight_modes, spots

TITLE = """Each version's min_budget to peak_budget; kbit/s at the scenario's budget; and seconds
of CPU for plan. A further segment is a tower's, with its code and schedule."""
VARYING = settings("segments=5400", "video.variation=0.2")
PATIENCE_SECONDS = 150


def cases(directory: Path, others: list[Path], untuned: list[Path]) -> dict[str, list[object]]:
    match: list[object] = [example("full-match"), *settings("segments=5400")]
    crowds = map(example, ("kestrel-arena", "tight-cell", "same-average", "long-fades"))
    at_both_spreads: dict[str, list[object]] = {
        **{file.stem: [file] for file in (*crowds, *others)},
        "full-match": match,
        "kestrel-arena, varying": [example("kestrel-arena"), *VARYING],
    }
    return {
        "3,000 spots": [spots(directory, 3000)],
        "300 spots": [spots(directory, 300)],
        "Eight modes, varying": [eight_modes(directory), *VARYING],
        'full-match, protect = "group"': [*match, *settings("protect=group")],
        **{file.stem: [file] for file in untuned},
        **at_both_spreads,
        **{
            f"{name}, 750 ms": [*options, *settings("spread_ms=750")]
            for name, options in at_both_spreads.items()
        },
    }


def plan_cell(program: Path, options: list[object], repeats: int) -> str:
    command = [program, "plan", *options, "--json"]
    try:
        plans = [json_from(*command, seconds=PATIENCE_SECONDS) for _ in range(repeats)]
    except Failed as failure:
        return failure.kind
    plan, seconds = plans[0], spread([plan["process_seconds"] for plan in plans])
    peak = f" to {plan['peak_budget']}" if "peak_budget" in plan else ""
    return f"{plan['min_budget']}{peak}; {plan['mean_kbps']:.0f}; {seconds}"


def segment_cells(bench: Path, options: list[object], repeats: int) -> list[str]:
    try:
        runs = [json_from(bench, *options, seconds=PATIENCE_SECONDS) for _ in range(repeats)]
    except Failed as failure:
        return [failure.kind]
    keys = ("segment_median_ms", "segment_p99_ms", "segment_max_ms")
    return [f"{median(run[key] for run in runs):.2f}" for key in keys]


def print_table(
    named: dict[str, list[object]], programs: dict[str, Path], bench: Path, repeats: int
) -> None:
    def row(name: str) -> list[str]:
        plans = [plan_cell(program, named[name], repeats) for program in programs.values()]
        return [name, *plans, *segment_cells(bench, named[name], repeats)]

    print_head(TITLE, "Scenario", *programs, "Further segment, ms", "99%", "Most")
    print_rows(row, named)
