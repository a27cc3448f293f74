"""A run that is accepted fits its machine."""

import contextlib
import json
import os
import time

from cases.harness.case import (
    BUG,
    CONTROL,
    KESTREL,
    RIGHT,
    UNSURE,
    conclude,
    few_cores,
    finish,
    need,
    write,
)
from cases.harness.commands import call, fault, harm, new_directory, sets, spoilt, summary
from cases.harness.processes import children, family, words_of
from cases.harness.runs import Run, largest_accepted
from cases.marks import fault_case


@fault_case("H12", cores=6, alone=True)
def test_restarts_of_the_back_end_cost_the_phones_nothing():
    """On a run that sizing advised, restarts of a tower, store members and collectors must take
    no CPU from the phones, and cost nothing.
    """
    options = [*sets(budget=1040, spread_ms=750), "--segments", 36, "--receivers-per-host", 8]
    STRUCK = (4, 12, 20, 28)
    NODES = ("tower-1", "store-1", "store-2", "collector-1", "collector-2", "collector-3")
    faults = "".join(
        fault(segment + 1.6 + segment / 200, "restart", node)
        for segment in STRUCK
        for node in NODES
    )

    def cpus_of(*pids):
        """Those that any of their threads may use."""
        cpus = set()
        for pid in pids:
            with contextlib.suppress(OSError):
                for thread in os.listdir(f"/proc/{pid}/task"):
                    cpus |= os.sched_getaffinity(int(thread))
        return cpus

    few_cores()
    phones = largest_accepted(KESTREL.read_text() + faults, *options)
    run = Run("run", KESTREL.read_text() + faults, *options, "--phones", phones, "--fit").on_air()
    operator, hosts = run.process.pid, [run.pid_of(f"host-{number}") for number in (1, 2)]
    # A tower that could fall behind is free until it restarts.
    first_towers = [run.pid_of(f"tower-{number}") for number in (1, 2)]
    of_phones, of_back_end, seen = set(), set(), set()
    while time.monotonic() < run.zero + 33:
        nodes = set(children(operator)) - {*hosts, *first_towers}
        seen |= {pid for pid in nodes if set(words_of(pid)) & set(NODES)}
        of_phones |= cpus_of(*family(hosts[0]), *family(hosts[1]))
        of_back_end |= cpus_of(operator, *(pid for node in nodes for pid in family(node)))
        time.sleep(0.2)
    verdict = run.result()
    need(len(seen) >= len(STRUCK) * len(NODES), f"only {len(seen)} starts were seen")
    lacking = {cause: count for cause, count in harm(verdict).items() if cause != "missed"}
    counts = run.counts()
    struck = spoilt(counts, [segment + lag for segment in STRUCK for lag in (0, 1)])
    calm = spoilt(counts, [segment + lag for segment in STRUCK for lag in (-2, -1, 5)])
    is_apart = not of_phones & of_back_end and not lacking and not verdict["unreported"]
    figure = (
        f"{verdict['phones']} phones use CPUs {sorted(of_phones)}, and the back end "
        f"{sorted(of_back_end)}; {struck} missed at the restarts, and {calm} in calm; "
        f"spoilt {harm(verdict)}; unreported {verdict['unreported']}"
    )
    if not is_apart or struck > 3 * calm + phones // 1000:
        finish(BUG, figure)
    finish(RIGHT if calm < phones // 100 else UNSURE, figure)


@fault_case("H18", cores=6)
def test_short_segments_are_refused_or_stay_on_air():
    """Segments too short for this store must be refused, or stay on air."""
    SCENARIO = """
segments = 6000
segment_ms = 2
budget = 20
packet_bytes = 100
[video]
layer_packets = [4]
[[group]]
name = "stand"
phones = 20
target_layer = 1
loss = 0.02
"""
    run = Run("run", SCENARIO)
    if run.refused():
        finish(RIGHT, f"refused: {run.said.splitlines()[-1]}")
    verdict = run.result()
    finish(BUG if harm(verdict).get("off_air") else RIGHT, f"accepted: {summary(verdict)}")


@fault_case("H3", cores=6, alone=True)
def test_the_advised_crowd_fits_during_an_event():
    """The crowd that `run` advises must not miss during the scenario's own event."""
    SCENARIO = """
budget = 1400
segments = 12
[video]
layer_kbps = [300, 1000, 2000, 4000]
[[group]]
name = "stand"
phones = 1000
target_layer = 4
loss = [0.0, 0.002]
[[event]]
at_s = 3
for_s = 3
group = "stand"
loss = 0.4
"""
    options = ["--hosts", 2, "--receivers-per-host", 1]
    phones = largest_accepted(SCENARIO, *options)
    run = Run("run", SCENARIO, *options, "--phones", phones, "--fit")
    verdict, counts = run.result(), run.counts()
    during, after = spoilt(counts, range(2, 6)), spoilt(counts, range(8, 12))
    figure = (
        f"{verdict['verdict']} with the advised {verdict['phones']} phones: {during} missed in "
        f"the event's four segments, and {after} in the last four"
    )
    if during > 3 * after + verdict["phones"] // 25:
        finish(BUG, figure)
    finish(RIGHT if after < verdict["phones"] // 25 else UNSURE, figure)


@fault_case("H4", cores=6)
def test_many_receivers_with_a_late_spread_fit_or_are_refused():
    """Many receivers of one phone, and a late spread: `run` must refuse it, or miss next to
    nothing.
    """
    options = ["--set", "budget=1000", "--set", "spread_ms=950", "--segments", 8, "--hosts", 2]
    each = 200 * few_cores()
    run = Run(
        "run", KESTREL.read_text(), *options, "--phones", 2 * each, "--receivers-per-host", each
    )
    if run.refused():
        finish(RIGHT, f"refused: {run.said.splitlines()[-1]}")
    verdict = run.result()
    missed = sum(harm(verdict).values())
    finish(
        BUG if missed > 16 * each // 200 else RIGHT,
        f"accepted, and {verdict['verdict']}: {missed} of {16 * each} outcomes missed",
    )


@fault_case("K9", cores=6)
def test_five_hundred_receivers_a_core_fit_or_are_refused():
    """500 receivers a core: `run` must refuse them, or miss nothing in its first and last
    segments.
    """
    cores = few_cores()
    layout = ["--hosts", 3 * cores, "--receivers-per-host", 160, "--phones", 1200 * cores]
    run = Run(
        "run", KESTREL.read_text(), *sets(budget=1040, spread_ms=750), "--segments", 10, *layout
    )
    if run.refused():
        finish(RIGHT, f"refused: {run.said.splitlines()[-1]}")
    run.result()
    counts = run.counts()
    ends, between = spoilt(counts, [0, 9]), spoilt(counts, range(1, 9))
    finish(
        BUG if ends > between else UNSURE if between else RIGHT,
        f"{ends} missed in the first and last segments, and {between} in the eight between",
    )


@fault_case("W3", cores=6)
def test_an_accepted_run_of_four_phones_stays_on_air():
    """A local run that is accepted, with no fault and four phones, must stay on air. A dear code's
    block grows until it is refused, so the load follows the machine's speed.
    """
    venue = write(
        "venue.toml",
        """
segments = 12
[[group]]
name = "stands"
phones = 4
target_layer = 1
loss = [0.01, 0.05]
""",
    )

    def rehearse(budget, *changes):
        """The outcomes that were off air, or None if the run was refused."""
        block = sets(f"video.layer_kbps=[{budget * 8 // 5}]", *changes, budget=budget)
        done = call("run", venue, "--out", new_directory(), "--wait", 20, "--json", *block)
        for line in done.stderr.splitlines():
            if line.startswith(("Off air", "layercast:")):
                print("  " + line)
        if done.returncode == 4 and "cannot carry" in done.stdout + done.stderr:
            return None
        verdict = json.loads(done.stdout)
        print(f"  {verdict['verdict']}: {verdict['causes']}")
        return verdict["causes"].get("off_air", 0)

    # Each takes about twice as long to encode as the one before.
    for budget in (25_000, 35_000, 50_000):
        print(f"{budget} slots, with scheme = systematic:")
        off_air = rehearse(budget, "coding.scheme=systematic")
        if off_air != 0:
            break
    print("control, with the planner's code:")
    need(rehearse(budget) == 0, "this machine does not carry the control")
    conclude(
        not off_air,
        "refused" if off_air is None else f"accepted, and {off_air} of 48 outcomes were off air",
    )


@fault_case("M600", alone=True)
def test_many_hosts_with_a_late_spread_fit_or_are_refused():
    """Ten hosts to a core, and a late spread: `run` must refuse it, or name a crowd that fits."""
    SEGMENTS = 6
    late = sets("coding.scheme=systematic", budget=1000, spread_ms=950)
    layout = ["--hosts", 10 * few_cores(), "--receivers-per-host", 2]
    run = Run("run", KESTREL, *late, *layout, "--segments", SEGMENTS, "--phones", 100_000, "--fit")
    if run.refused() and "fewer hosts" in run.said:
        finish(RIGHT, f"refused: {run.said.splitlines()[-1]}")
    verdict = run.result()
    conclude(sum(harm(verdict).values()) <= SEGMENTS * verdict["phones"] // 200, summary(verdict))


@fault_case("V60", alone=True)
def test_an_accepted_run_has_time_for_phones_in_a_rare_fade():
    """The slow kernel only keeps the stream small. The control spreads the same loss evenly."""
    os.environ["LAYERCAST_KERNEL"] = "portable"
    fades = "" if CONTROL else "burst_ms = 500"
    scenario = f"""
budget = 2200
segments = 8
spread_ms = 950
video.layer_kbps = [8000]
coding.scheme = "systematic"
[[group]]
name = "stand"
phones = 200
target_layer = 1
loss = 0.01
{fades}
"""
    run = Run("run", scenario, "--fit")
    if run.refused():
        conclude(not CONTROL and "one phone takes up to" in run.said, run.said)
    result = run.result()
    conclude("missed" not in result["causes"], f"{run.verdict}: {result['causes']}")


@fault_case("V61")
def test_a_run_whose_peaks_no_tower_can_encode_is_refused():
    """In the control, every segment is a peak."""
    os.environ["LAYERCAST_KERNEL"] = "portable"
    write("sizes.csv", ["base", *(3_000_000 if CONTROL or 4 <= n < 9 else 9000 for n in range(24))])
    scenario = """
budget = 16000
spread_ms = 0
video = { sizes = "sizes.csv", columns = ["base"] }
coding.scheme = "systematic"
group = [{ name = "stand", phones = 4, target_layer = 1, loss = 0.02 }]
"""
    run = Run("run", scenario)
    if run.refused():
        conclude("to encode in time" in run.said, run.said)
    causes = run.result()["causes"]
    conclude("off_air" not in causes, f"{run.verdict}: {causes}")
