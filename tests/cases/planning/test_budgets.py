"""The smallest budget is enough, and so is every larger one."""

import base64
import collections
import json
import random
import re
import shutil
import subprocess
import sys
import zlib

from cases.harness.case import (
    CONTROL,
    DATA,
    EXAMPLES,
    KESTREL,
    PROGRAM,
    ROOT,
    TMP,
    UNSURE,
    conclude,
    finish,
    need,
    write,
)
from cases.harness.claims import (
    at_least,
    best_effort_keeps_what_fits,
    judge,
    layercast,
    share_is_kept,
    write_trace,
)
from cases.harness.commands import as_json, call, counted, sets, simulate
from cases.harness.tables import ask, record, sum_up
from cases.marks import case


@case("B145")
def test_best_effort_keeps_the_promise_at_its_smallest_budget():
    """At `min_budget_at_promise`, best effort must keep the promise, also with a choice of
    modes.
    """
    # Three walks with bursts. Few traces make one mode alone so much better than the free search.
    WALKS = """
eNrdl1EOAyEIRK/SI+y7/+WaJk26ba0LCALlU9d1HGZAD4ZxfMRobHdwEdfLIpHJkCYRp+fUyoMplYHZD5KgBamD7s2LNUht
W2R4/2y9SASa86mzDxJpv37hRjZyS6mN56B74fYMSp1G0ZNp9BYT4DSRIv/+psm1l2yszhkx82ZtpJAWPSCfOMOa5VpBMWbm
Z22J2eqcC5swc+Pi44PmaBddUKvTRCrOzT5Y7cXEg5zdNYlMg9M27g0u8pGgiJtAHfSobtSpUxI2+QGdWmemBZlFDljYJDou
6evoixdZApn/EDjqsAyZz7fUnmrHnl1SlenyXwo0InRkrhwbxQwd/M+iMisVTXKvP/42796TCPBChjDbpmEgqVpXI9oq+nvs
wdMd9EjinA==
"""
    for spot, walk in enumerate(zlib.decompress(base64.b64decode(WALKS)).decode().split()):
        write(f"spot{spot}.txt", [walk])
    scenario = write(
        "s.toml",
        """budget = 600
segments = 300
spread_ms = 0
[video]
layer_kbps = [16, 24, 50]
[[mode]]
name="r"
packet_bytes=100
[[mode]]
name="f"
packet_bytes=200
[[group]]
name="g0"
phones=1000
target_layer=2
trace={ file = "spot*.txt", format = "1-is-lost", interval_ms = 10 }
mode_loss={f=0.2202374853164736}
[[group]]
name="g1"
phones=5
target_layer=1
loss=0.14190227736976904
mode_loss={f=0.2179067220024143}
""",
    )
    budget = layercast("plan", scenario)["min_budget_at_promise"]

    def share(change):
        return layercast("simulate", scenario, f"budget={budget}", change)["groups"][0]["share"]

    need(share("plan_for=0.99") >= 0.99, "the promise does not fit without its margin")
    got = share("--best-effort")
    conclude(got >= 0.99, f"{budget} slots fit 99%, and best effort gives {got:.2%}")


@case("B44")
def test_protecting_the_group_never_needs_more_slots():
    """`protect = "group"` must never need more slots than the default. A trace, and sizes that
    vary.
    """
    draw = random.Random(47)
    write_trace("walk.txt", [packet % 333 < 66 or draw.random() < 0.003 for packet in range(2000)])
    rows = [f"{draw.randint(300, 1500)},{draw.randint(300, 1500)}" for _ in range(40)]
    write("sizes.csv", ["layer1,layer2", *rows])
    scenario = write(
        "s.toml",
        """budget = 600
packet_bytes = 16
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 60
target_layer = 2
trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 10 }
""",
    )
    default = layercast("plan", scenario)["min_budget"]
    group = layercast("plan", scenario, "protect=group", f"budget={default}")
    conclude(
        group["feasible"],
        f"the default needs {default} slots, and protect = group {group['min_budget']}",
    )


@case("B45")
def test_a_strict_promise_on_varying_sizes_is_certified_by_counting():
    """A promise of 99.9% with sizes that vary must not take minutes to plan. It did, since every
    size's XOR rows were decoded on samples. Now they need only the law, and must cost nothing
    that dense rows do not. The bug took 40 times as long as dense rows, so ten times their
    instructions are too many. `bench/run limits` has the time.
    """
    words = ["plan", KESTREL, *sets("promise=0.999", "video.variation=0.2", "segments=60")]

    def planned(*settings):
        done, instructions = counted(*words, *sets(*settings), "--json")
        return json.loads(done.stdout), instructions

    (plan, work), (dense, dense_work) = planned(), planned("coding.scheme=systematic")
    weights = [layer["weight"] for layer in plan["layers"]]
    worst = min(group["worst_success"] for group in plan["groups"])
    as_good = worst >= 0.9995 and plan["min_budget"] == dense["min_budget"]
    conclude(
        all(weights) and as_good and work < 10 * dense_work,
        (
            f"weights {weights}, worst phone {worst:.4%}, and {plan['min_budget']} slots"
            f" for {dense['min_budget']}, with {work / dense_work:.1f} times the instructions"
        ),
    )


@case("J41")
def test_a_trace_under_shared_fades_is_planned_closely():
    """A run that goes through a trace under shared fades must be planned closely and truly. The
    loose proof that made it slow asks for three times the slots. `bench/run limits` has the
    time.
    """
    WORDS = [
        ROOT / "examples/measured-venue/venue.toml",
        *sets(
            "segments=600", "shared_fades={loss=0.4,burst_ms=100}", "plan_for=0.99", "budget=900"
        ),
    ]

    done = call("plan", *WORDS, "--json")
    if done.returncode != 0:
        conclude(False, f"plan ends with {done.returncode}: {done.stdout[:200]}")
    plan = json.loads(done.stdout)
    worst = simulate(*WORDS, "--phones=400")["groups"][0]["worst_phone"]
    allowed = 1 - plan["groups"][0]["worst_success"]
    chance = 200 * at_least(worst["present"] - worst["reached"], worst["present"], allowed)
    conclude(
        chance > 1e-6,
        (
            f"{plan['min_budget']} slots. The bound allows {allowed:.2%}, "
            f"and the worst phone gets {worst['reached']} of {worst['present']}"
        ),
    )


@case("N1")
def test_the_groups_smallest_budget_holds_with_steps_and_varying_sizes():
    """With protect = "group", the smallest budget must keep the promise. Steps, and sizes that
    vary.
    """
    scenario = write(
        "s.toml",
        """
budget = 1000
protect = "group"
packet_bytes = 16
shed_peaks = true
segment_ms = 1200
air = { period_ms = 80, on_ms = 20 }
[video]
layer_packets = [20, 40]
variation = 0.02
[[group]]
name = "a"
phones = 3000
target_layer = 2
gilbert_elliott = { p = 0.95, r = 1, step_ms = 100 }
""",
    )
    judge(lambda: share_is_kept(scenario, 0.002))


@case("N2")
def test_the_groups_smallest_budget_holds_over_a_wide_range_of_loss():
    """With protect = "group", the smallest budget must keep the promise. A wide range of losses."""
    scenario = write(
        "s.toml",
        """
budget = 8000
promise = 0.88
protect = "group"
packet_bytes = 16
segments = 2
[video]
layer_packets = [500]
[[group]]
name = "a"
phones = 100000
target_layer = 1
loss = [0.01, 0.95]
""",
    )
    judge(lambda: share_is_kept(scenario, 0.003))


@case("N10", cores=2)
def test_each_segment_keeps_plan_for_at_the_peak_budget():
    """At peak_budget, each segment must keep plan_for by itself."""
    shutil.copy(DATA / "N10-sizes.csv", TMP / "sizes.csv")
    scenario = write(
        "s.toml",
        """
budget = 1000
packet_bytes = 16
[video]
sizes = "sizes.csv"
[[group]]
name = "g0"
phones = 3000
target_layer = 1
loss = 0.43
burst_packets = 2
[[group]]
name = "g1"
phones = 3000
target_layer = 1
loss = 0.09
""",
    )

    def check():
        budget = layercast("plan", scenario)["peak_budget"]
        if budget is None:
            return False, "no peak_budget is given"
        out = str(TMP / "run")
        subprocess.run(
            [PROGRAM, "simulate", scenario, "--set", f"budget={budget}", "--out", out],
            capture_output=True,
            timeout=150,
        )
        rows = subprocess.run(
            [PROGRAM, "export", out], capture_output=True, text=True, check=True
        ).stdout
        misses = collections.Counter(
            row.split(",")[0] for row in rows.splitlines() if ",g0,0," in row
        )
        over = [count for count in misses.values() if at_least(count, 3000, 0.005) < 1e-6]
        return (
            bool(over),
            (
                f"peak_budget {budget}: {len(over)} of 200 segments fail plainly over 0.5%, "
                f"the worst {max(misses.values(), default=0) / 3000:.2%}"
            ),
        )

    judge(check)


@case("N23")
def test_own_packets_are_feasible_if_the_mean_is_kept():
    """With shed_peaks, your own packets are feasible if the mean over the run is kept."""
    write("sizes.csv", ["layer1", *(960 if segment == 500 else 320 for segment in range(1000))])
    scenario = write(
        "s.toml",
        """
budget = 40
shed_peaks = true
packet_bytes = 16
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 100
target_layer = 1
loss = 0.1
""",
    )
    plan = layercast("plan", scenario, *([] if CONTROL else ["coding.packets=[40]"]))
    worst = plan["groups"][0]["worst_success"]
    need(plan["layers"][0]["packets"] == 40 and worst > 0.998, "it is not the plan that was meant")
    conclude(
        plan["feasible"],
        (
            f"the worst phone has {worst:.2%} for 99.5%; feasible {plan['feasible']}; "
            f"would_fit {plan.get('would_fit')}"
        ),
    )


@case("N27")
def test_min_budget_is_about_the_neediest_segments():
    """With many layers that vary apart, `min_budget` must be about what the neediest segment
    needs, for one group and for many.
    """
    STREAM = """
budget = 2000
segments = 1000
packet_bytes = 16
[video]
layer_packets = [40, 40, 40, 40, 40, 40, 40, 40]
variation = 0.4
"""

    def needs(groups):
        """The slots of the run, and of its neediest segment alone, for these targets and losses."""
        crowd = "".join(
            f'[[group]]\nname = "g{index}"\nphones = 1000\ntarget_layer = {target}\nloss ='
            f" {loss:.3f}\n"
            for index, (target, loss) in enumerate(groups)
        )
        scenario = write("s.toml", STREAM + crowd)
        plan = layercast("plan", scenario)
        packets = [layer["source_packets"] for layer in plan["layers"]]
        alone = layercast("plan", scenario, "video.variation=0", f"video.layer_packets={packets}")
        return plan["min_budget"], alone["min_budget"]

    found = [
        needs([(8, 0.1)]),
        needs([(1 + index % 8, 0.02 + 0.003 * index) for index in range(60)]),
    ]
    conclude(
        all(run <= 1.003 * alone + 1 for run, alone in found),
        f"the slots of the run and of its neediest segment, for 1 group and for 60: {found}",
    )


@case("N4")
def test_best_effort_keeps_the_promises_that_fit():
    """Best effort must keep the promises without their margin where that fits."""
    varying = write(
        "varying.toml",
        """
budget = 1000
packet_bytes = 16
spread_ms = 0
shed_peaks = true
[video]
layer_packets = [26, 8, 4]
variation = 0.3
[[group]]
name = "g0"
phones = 100
target_layer = 3
loss = 0.05
burst_ms = 60
[[group]]
name = "g1"
phones = 3000
target_layer = 2
loss = 0.33
""",
    )
    constant = write(
        "constant.toml",
        """
budget = 1000
packet_bytes = 16
[video]
layer_packets = [36, 57, 3]
[[group]]
name = "g0"
phones = 100
target_layer = 3
loss = 0.04
[[group]]
name = "g1"
phones = 3000
target_layer = 3
loss = 0.36
burst_packets = 5
""",
    )
    judge(
        *(
            lambda each=each: best_effort_keeps_what_fits(each)
            for each in (EXAMPLES / "tight-cell.toml", constant, varying)
        )
    )


@case("N40")
def test_every_budget_above_the_smallest_is_accepted():
    """On a trace with no period, every budget above min_budget must be accepted."""
    draw, is_lost, flags = random.Random(17), 0, []
    for _ in range(20_000):
        is_lost = int(draw.random() > 0.12) if is_lost else int(draw.random() < 0.02)
        flags.append(is_lost)
    flags[:3] = flags[-3:] = [0] * 3
    write("walk.txt", flags)
    scenario = write(
        "s.toml",
        """budget = 3000
packet_bytes = 64
segments = 300
spread_ms = 0
[video]
layer_packets = [8]
[coding]
scheme = "systematic"
[[group]]
name = "stand"
phones = 1000
target_layer = 1
trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 20 }
""",
    )
    least = ask("plan", scenario)["min_budget"]
    need(
        least and ask("plan", scenario, f"--set=budget={least}")["status"] == 0,
        "no smallest budget",
    )
    refused = []
    for budget in least + 1, least * 3 // 2 + 2, 2 * least + 2, 3 * least + 13:
        plan = ask("plan", scenario, f"--set=budget={budget}")
        worst = plan["groups"][0]["worst_success"]
        print(
            f"{budget}: status {plan['status']}, min_budget {plan['min_budget']}, worst {worst:.8f}"
        )
        if plan["status"] != 0:
            refused.append(budget)
    conclude(not refused, f"min_budget is {least}, and these are refused: {refused}")


@case("N41")
def test_a_refusal_shows_no_plan_that_keeps_the_promise():
    """On a trace, a refusal must not show a plan that keeps the promise."""
    draw, flags = random.Random(42), []
    count = draw.choice([20000, 40000])
    draw.choice(range(7))
    burst, gap = draw.choice([2, 5, 12]), draw.choice([40, 150, 600])
    while len(flags) < count:
        flags += [int(draw.random() < 0.01) for _ in range(int(draw.expovariate(1 / gap)) + 1)]
        flags += [1] * (int(draw.expovariate(1 / burst)) + 1)
    write("walk.txt", flags[:count])
    scenario = write(
        "s.toml",
        """budget = 3000
packet_bytes = 64
segments = 300
air = { period_ms = 1000, on_ms = 200 }
[video]
layer_packets = [2]
[coding]
scheme = "systematic"
[[group]]
name = "stand"
phones = 1000
target_layer = 1
trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 20 }
""",
    )
    need(ask("plan", scenario)["status"] == 0, "a large budget is refused")
    for keys in ["budget=8"], ["budget=20"], ["budget=8", "spread_ms=150"]:
        plan = ask("plan", scenario, *(f"--set={key}" for key in keys))
        group = plan["groups"][0]
        is_proven = group["worst_success"] >= 0.995 and group["worst_success_is"] != "sampled"
        record(
            " ".join(keys),
            plan["feasible"] == is_proven,
            (
                f"feasible {plan['feasible']}, min_budget {plan['min_budget']}, "
                f"worst phone {group['worst_success']:.4f} {group['worst_success_is']}"
            ),
        )
    sum_up()


@case("U12")
def test_the_rate_given_is_that_budgets():
    """The rate that is given for a budget must be that budget's."""
    wrong = []
    for budget, more in (
        (20000, []),
        (2500, sets("coding.packets=[200,260,250,420]", "spread_ms=750")),
    ):
        line = call("plan", KESTREL, *sets(f"budget={budget}"), *more).stdout.splitlines()[0]
        print(line)
        said = re.search(r"[0-9] slots \(([0-9,]+) kbit/s with headers\)", line)
        rate = budget * (1000 + 64) * 8 / 1000
        if said and abs(int(said.group(1).replace(",", "")) / rate - 1) > 0.01:
            wrong.append(f"{budget} slots are {rate:,.0f} kbit/s, not {said.group(1)}")
    finish(int(bool(wrong)), "; ".join(wrong) or "no wrong rate")


@case("X5")
def test_the_limiting_group_is_one_that_no_budget_serves():
    """When no budget is enough, `limiting_group` must be a group for which none is."""
    draw = random.Random(1)
    for spot in range(4):
        write(f"spot{spot}.txt", (int(draw.random() < 0.02 * (spot + 1)) for _ in range(3000)))
    plan = as_json("plan", shutil.copy(DATA / "X5.toml", TMP))
    if plan.get("min_budget", 0) is not None:
        print(f"expected that no budget is enough: {plan.get('error') or plan['min_budget']}")
        sys.exit(UNSURE)
    successes = {group["name"]: round(group["worst_success"], 4) for group in plan["groups"]}
    target = plan["would_fit"]["limiting_target"]
    print(
        f"worst phones {successes}; limiting_group {plan['limiting_group']}; "
        f"a target that would fit: {target}"
    )
    sys.exit(int(plan["limiting_group"] != "hopeless" or target is None))
