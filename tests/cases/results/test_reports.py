"""What a verdict, its page and its advice say is true."""

import contextlib
import json
import math
import resource
import shutil
import signal
import subprocess
from pathlib import Path

from cases.harness.case import (
    CONTROL,
    DATA,
    NOT_HERE,
    PROGRAM,
    ROOT,
    TMP,
    UNSURE,
    conclude,
    finish,
    need,
    wait_for,
    write,
)
from cases.harness.commands import as_json, call, new_directory, page_data, sets, simulate
from cases.harness.processes import children, send, start, words_of
from cases.harness.tables import GROUP, ask, record, sum_up
from cases.marks import case


@case("B43")
def test_advice_keeps_the_upper_layer_that_was_sent():
    """Where sizes vary, the advice must keep a layer above every target that the run's budget
    sent.
    """
    scenario = write(
        "s.toml",
        f"""budget = 124
packet_bytes = 16
segments = 20
[video]
layer_packets = [20, 40, 20]
variation = {0 if CONTROL else 0.3}
[[group]]
name = "a"
phones = 200
target_layer = 2
loss = [0.05, 0.15]
burst_ms = 10
[[event]]
at_s = 2
for_s = 3
group = "a"
loss = 0.5
""",
    )

    def top_share(verdict):
        counts = verdict["groups"][0]["outside_events"]["layer_counts"]
        return counts[3] / sum(counts)

    run = new_directory()
    first = simulate(scenario, out=run)
    need(first["verdict"] == "broken" and top_share(first) > 0.3, "the first run is not as meant")
    settings = page_data(run)["advice"]["settings"]
    after = top_share(simulate(scenario, *sets(*settings)))
    conclude(
        after > top_share(first) / 2,
        f"layer 3 reached {top_share(first):.0%} of the outcomes, and {after:.0%} under {settings}",
    )


@case("J249")
def test_a_groups_traces_list_each_file_once():
    """With a trace for each mode, a group's `traces` list each file once."""
    MODES = "slow", "fast"
    text = "budget = 400\nsegments = 5\nspread_ms = 0\n"
    text += "mode = [{name = 'slow', packet_bytes = 500}, {name = 'fast', packet_bytes = 1000}]\n"
    text += f"[video]\nlayer_kbps = [100]\n{GROUP}[group.mode_trace]\n"
    for mode in MODES:
        write(f"{mode}.txt", "0000000001" * 100)
        text += f"{mode} = {{ file = '{mode}.txt', format = '1-is-lost', interval_ms = 10 }}\n"
    scenario = write("s.toml", text)
    for command, *options in ["plan"], ["simulate", "--out", TMP / "run"]:
        traces = ask(command, scenario, *options)["groups"][0]["traces"]
        files = tuple(Path(trace.rpartition(",")[0]).stem for trace in traces)
        record(command, files == MODES, f"{files}")
    sum_up()


@case("L16", cores=2)
def test_advice_that_names_no_risk_seldom_breaks():
    """Where the page's advice names no risk, at most about 1% of the runs under it may break."""
    SEEDS = 300
    CELL = """segments = 10
budget = 110
[video]
layer_kbps = [200, 600]
[[group]]
name = "room"
phones = 20
target_layer = 2
"""
    EVENT = (
        'loss = 0.02\n[[event]]\nat_s = 0\nfor_s = 11\ngroup = "room"\nloss = 0.4\nburst_ms = 20\n'
    )

    def trial(name, channel):
        Path(f"{name}.toml").write_text(CELL + channel)
        if call("simulate", f"{name}.toml", "--best-effort", "--out", name).returncode != 1:
            raise RuntimeError("the first run was not broken")
        advice = page_data(name)["advice"]
        options = [word for setting in advice["settings"] for word in ("--set", setting)]
        points = json.loads(
            call(
                "sweep",
                f"{name}.toml",
                *options,
                "--vary",
                f"seed=1:{SEEDS}:1",
                "--simulate",
                "--out",
                f"{name}-seeds",
                "--json",
            ).stdout
        )["points"]
        broken = sum(point["verdict"] == "broken" for point in points)
        return (
            broken > 9 + 2 * SEEDS * (advice["risk"] or 0),
            (
                f"{broken} of {SEEDS} seeds break under `{' '.join(options)}`, for which the page"
                f" names {'no risk' if advice['risk'] is None else advice['risk']}"
            ),
        )

    wrong, told = trial(
        "control", "loss = 0.41\nburst_ms = 20\n"
    )  # About the same loss, as the group's own.
    print("with no event,", told)
    if wrong:
        finish(UNSURE, "the control failed")
    wrong, told = trial("event", EVENT)
    finish(int(wrong), f"with the event, {told}")


@case("L60")
def test_misses_outside_the_coverage_are_not_denied():
    """The report must not say that no phone missed its target while those outside `coverage`
    did.
    """
    if not shutil.which("chromium"):
        finish(NOT_HERE, "needs chromium")
    write("good.txt", [int(at % 50 == 0) for at in range(20_000)])
    write("bad.txt", [int(at % 50 < (1 if CONTROL else 49)) for at in range(20_000)])
    scenario = write(
        "s.toml",
        (
            f"budget = 100\n[video]\nlayer_kbps = [200]\n{GROUP}coverage = 0.5\n"
            'trace = { file = ["good.txt", "bad.txt"], format = "1-is-lost", interval_ms = 20 }\n'
        ),
    )
    verdict = ask("simulate", scenario, "--out=run")
    need(verdict["status"] == 0 and verdict["groups"][0]["share"] == 1, "a judged phone missed")
    outside = verdict["groups"][0]["outside_coverage"]
    missed = outside["present"] - outside["reached"]
    browser = ["chromium", "--headless", "--no-sandbox", f"--user-data-dir={TMP / 'profile'}"]
    page = subprocess.run(
        [*browser, "--dump-dom", (TMP / "run/report.html").as_uri()], capture_output=True, text=True
    ).stdout
    header = page.partition("<main")[2].partition("</header>")[0]
    need('class="headline"' in header, "the page was not drawn")
    denies = "No phone that was present missed it once" in header
    conclude(
        not (denies and missed), f"{missed} present outcomes missed; the page denies it: {denies}"
    )


@case("U5")
def test_mean_loss_and_worst_seats_allow_for_mode_loss():
    """Mean loss and worst seats must allow for mode_loss."""
    run = new_directory()
    group = simulate(DATA / "link-budget.toml", out=run)["groups"][0]
    replay = as_json("explain", run, "--phone", 5, "--segment", 3)
    lost = sum(end - begin for begin, end in replay["lost_slots"]) / len(replay["block"]["offsets"])
    said, seats = replay["mean_loss"], (group["worst_seats"] or {}).get("phones", 0)
    wrong = (isinstance(said, (int, float)) and said < lost / 4) or seats > group["phones"] / 5
    finish(
        int(wrong),
        (
            f"mean loss {said} for a phone that lost {lost:.0%}; "
            f"the worst tenth has {seats} of {group['phones']} phones"
        ),
    )


@case("U8")
def test_an_events_cost_allows_for_all_of_a_channel():
    """An event's cost and strength must allow for all of a channel's keys."""
    run = new_directory()
    events = (
        'event=[{at_s=5,for_s=10,group="upper-tier",mode_loss={16qam=0.5}},'
        '{at_s=20,for_s=5,group="concourse",corrupt=0.01}]'
    )
    text = call(
        "simulate", DATA / "three-modes.toml", "--phones", 600, *sets(events), "--out", run
    ).stdout
    fading, corrupting = page_data(run)["channel_events"]
    during = corrupting["groups"][2]
    misses = during["present"] - during["reached"]
    assert misses > 50
    denied = "no phone missed its target" in text or corrupting["missed"] < misses / 2
    finish(
        int(denied or fading.get("worst_loss") == 0),
        (
            f"corrupting event: {corrupting['missed']} misses said, {misses} happened; "
            f"50% mode_loss is called {fading.get('worst_loss')} more loss"
        ),
    )


@case("W2", cores=2)
def test_simulate_ends_soon_after_its_verdict():
    """simulate must end soon after it has its verdict. So the verdict and the page come first,
    and the search for advice is left to a process that the kernel ends within 120 s of CPU.
    `bench/run limits` has the time.
    """
    out, printed = new_directory(), TMP / "verdict.json"
    with printed.open("w") as file:
        words = [PROGRAM, "simulate", ROOT / "bench/stormy-venue.toml", "--out", out, "--json"]
        simulate = start(["prlimit", f"--as={8 << 30}", *words], TMP / "said", stdout=file)

    def bounded_searches():
        for pid in children(simulate.pid):
            with contextlib.suppress(ProcessLookupError):
                _, seconds = resource.prlimit(pid, resource.RLIMIT_CPU)
                if "advise" in words_of(pid) and 0 < seconds <= 120:
                    yield pid

    wait_for(lambda: any(bounded_searches()) or simulate.poll() is not None, math.inf)
    searches = list(bounded_searches())
    if len(searches) != 1:
        conclude(False, f"{len(searches)} processes searched for advice under a limit")
    verdict, has_page = printed.read_text(), (out / "report.html").exists()

    send(searches, signal.SIGKILL)  # As the kernel does at the limit.
    wait_for(
        lambda: {*children(simulate.pid)} - {*searches} or simulate.poll() is not None, math.inf
    )
    if simulate.poll() is None:
        conclude(False, "it began another search")
    was_whole = verdict == printed.read_text() and json.loads(verdict)["verdict"] == "broken"
    said = (TMP / "said").read_text()
    conclude(
        was_whole and has_page and simulate.returncode == 1 and "given up" in said,
        (
            f"before the search ended, the verdict was whole: {was_whole}, and the page written: "
            f"{has_page}. Then simulate ended with {simulate.returncode}, and said: {said}"
        ),
    )


@case("W8")
def test_an_event_strikes_no_slot_after_its_end():
    """An event must strike no slot that starts at or after its end."""

    def missed_outside(at_s, for_s):
        verdict = simulate(
            write(
                "venue.toml",
                f"""
budget = 20
segments = 30
segment_ms = 200
spread_ms = 0
[video]
layer_packets = [20]
[[group]]
name = "lossless"
phones = 100
target_layer = 1
loss = 0
[[event]]
at_s = {at_s}
for_s = {for_s}
group = "*"
loss = 1
""",
            )
        )
        outside = verdict["groups"][0]["outside_events"]
        missed = outside["present"] - outside["reached"]
        print(f"at_s = {at_s}, for_s = {for_s}: {missed} misses outside events")
        return missed

    if missed_outside(1.0, 1.0):
        finish(UNSURE, "the control missed too")
    missed = missed_outside(1.6, 0.8)
    finish(int(missed > 0), f"{missed} misses outside events, on a channel that loses nothing")
