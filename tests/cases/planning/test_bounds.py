"""No phone does worse than the bound for the worst."""

import random

from cases.harness.case import CONTROL, EXAMPLES, KESTREL, Unsure, conclude, finish, write
from cases.harness.claims import (
    at_least,
    false_bounds,
    judge,
    layercast,
    share_is_kept,
    understatement,
    worst_phone_keeps_bound,
    write_trace,
)
from cases.harness.commands import sets
from cases.marks import case, fault_case


@case("J42")
def test_the_bound_holds_where_sizes_keep_in_step_with_a_phase():
    """With shed_peaks, the worst phone's bound must hold where sizes keep in step with its
    phase.
    """
    # A step lasts two segments, so segments lie within one step and across two by turns. Across
    # two, a
    # large segment fails more often and a small one less. Some phones have every large one across
    # two.
    ROWS = [320, 320, 16, 16] if CONTROL else [320, 16]
    write("sizes.csv", ["layer1", *map(str, ROWS)])
    scenario = write(
        "s.toml",
        """
budget = 24
packet_bytes = 16
segments = 12000
spread_ms = 0
shed_peaks = true
promise = 0.9
plan_for = 0.9
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 16
target_layer = 1
gilbert_elliott = { p = 0.05, r = 0.95, step_ms = 2000 }
""",
    )
    bound = layercast("plan", scenario)["groups"][0]["worst_success"]
    worst = layercast("simulate", scenario)["groups"][0]["worst_phone"]
    conclude(
        16 * at_least(worst["present"] - worst["reached"], worst["present"], 1 - bound) > 1e-6,
        f"The bound is {bound:.2%}, and one gets {worst['reached']} of {worst['present']}",
    )


@case("N20")
def test_each_mode_weighs_its_spots_equally():
    """Modes whose traces have different numbers of spots must each weigh theirs equally."""
    coins = random.Random(1)
    LOSSES = {
        "qpsk": [0.01 + 0.003 * spot for spot in range(7)],
        "qam": [0.02, 0.03, 0.04, 0.05, 0.25],
    }
    for mode, losses in LOSSES.items():
        for spot, loss in enumerate(losses):
            lost = [coins.random() < loss for _ in range(100000)]
            # The control gives every phone the same traces, from 35 files for each mode.
            for copy in range(35 // len(losses) if CONTROL else 1):
                write_trace(f"{mode}/seat-{spot}-{copy}.txt", lost)
    scenario = write(
        "s.toml",
        """
budget = 200
protect = "group"
segments = 50
[video]
layer_kbps = [40]
[[mode]]
name = "qpsk"
packet_bytes = 12
[[mode]]
name = "qam"
packet_bytes = 40
[[group]]
name = "a"
phones = 10000
target_layer = 1
[group.mode_trace]
qpsk = { file = "qpsk/seat-*.txt", format = "1-is-lost", interval_ms = 10 }
qam = { file = "qam/seat-*.txt", format = "1-is-lost", interval_ms = 10 }
""",
    )
    judge(lambda: share_is_kept(scenario, 0.0005))


@fault_case("N3")
def test_a_group_keeps_its_share_of_the_segments_it_was_present_for():
    """A group must reach 99% of the segments that it was present for, although a peak is shed."""
    write(
        "sizes.csv",
        "layer1,layer2\n" + "".join(f"160,{3200 if row == 20 else 320}\n" for row in range(250)),
    )
    scenario = write(
        "s.toml",
        """
budget = 100
packet_bytes = 16
segment_ms = 200
[video]
sizes = "sizes.csv"
[[group]]
name = "stand"
phones = 200
target_layer = 2
loss = 0.05
"""
        + "".join(
            f'[[fault]]\nat_s = 10\naction = "kill"\nnode = "host-{host}"\nfor_s = 34\n'
            for host in (1, 2)
        ),
    )

    def check():
        verdict = layercast("run", scenario)
        if "verdict" not in verdict:
            return False, f"refused, with min_budget {verdict['min_budget']}"
        group = verdict["groups"][0]
        causes = group["miss_causes"]
        if verdict["verdict"] != "kept" and set(causes) != {"not_sent"}:
            raise Unsure(f"{verdict['verdict']}, with misses by {causes}")
        return (
            verdict["verdict"] != "kept",
            f"{verdict['verdict']}: {group['share']:.2%} of the outcomes present, misses {causes}",
        )

    judge(check)


@case("N7")
def test_the_bound_holds_at_every_phase_and_offset():
    """The worst phone's bound must hold at every phase of a step and every offset in a trace."""
    steps = write(
        "steps.toml",
        """
budget = 3000
packet_bytes = 16
spread_ms = 0
air = { period_ms = 76.92307692, on_ms = 20 }  # 13 windows in a segment.
[video]
layer_packets = [300, 300, 40]
[[group]]
name = "a"
phones = 3000
target_layer = 3
gilbert_elliott = { p = 1, r = 1, step_ms = 50 }
""",
    )
    strays = {1620, 5057, 15235, 21346, 23778, 24060, 30223, 61094, 83644, 105912}
    write_trace("blips.txt", (packet % 40 == 0 or packet in strays for packet in range(120000)))
    trace = write(
        "trace.toml",
        """
budget = 3000
packet_bytes = 16
[video]
layer_packets = [60, 40, 20]
[[group]]
name = "a"
phones = 3000
target_layer = 3
trace = { file = "blips.txt", format = "1-is-lost", interval_ms = 5 }
""",
    )
    judge(lambda: worst_phone_keeps_bound(steps), lambda: worst_phone_keeps_bound(trace))


@case("N8")
def test_the_bound_holds_on_a_nearly_periodic_trace():
    """The worst phone's bound must hold where peaks keep in step with a trace that is nearly
    periodic.
    """
    # An outage of 600 ms every 10 s, and one stray loss. Every 30th segment is twice as large.
    write_trace("walk.txt", (packet % 500 < 30 or packet == 12345 for packet in range(30000)))
    write("sizes.csv", "layer1\n1600\n" + "800\n" * 29)
    scenario = write(
        "s.toml",
        """
budget = 200
packet_bytes = 16
shed_peaks = true
segments = 600
[video]
sizes = "sizes.csv"
[coding]
scheme = "systematic"
[[group]]
name = "a"
phones = 500
target_layer = 1
trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 20 }
""",
    )
    judge(lambda: worst_phone_keeps_bound(scenario))


@case("N9")
def test_the_bound_holds_with_xor_rows_on_a_trace():
    """With XOR rows on a trace, at least the mean phone must keep the worst phone's bound."""
    write_trace("walk.txt", (packet % 500 < 30 or packet == 12345 for packet in range(30000)))
    write("sizes.csv", "layer1,layer2\n1600,800\n" + "800,800\n" * 9)
    scenario = write(
        "s.toml",
        """
budget = 200
packet_bytes = 16
shed_peaks = true
segments = 300
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 1000
target_layer = 1
trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 20 }
""",
    )

    def check():
        smallest = layercast("plan", scenario)["min_budget"]
        found = [(0, "no budget is accepted")]
        for budget in range(smallest, smallest + 8) if smallest else ():
            plan = layercast("plan", scenario, f"budget={budget}")
            if not plan["feasible"]:
                continue
            group = layercast("simulate", scenario, f"budget={budget}")["groups"][0]
            most = (1 - plan["groups"][0]["worst_success"]) * group["present"]
            missed = group["present"] - group["reached"]
            found.append(
                (
                    (missed + 1) / (2 * most + 30),
                    f"budget {budget}: the bound allows {most:.0f} misses, and there are {missed}",
                )
            )
        excess, text = max(found)
        return excess > 1, text

    judge(check)


@case("U1", cores=2)
def test_no_phone_does_worse_than_the_bound():
    """No phone may do worse than the `bound` that plan prints for the worst."""
    cases = [
        [
            EXAMPLES / "long-fades.toml",
            *sets(
                "group.everyone.loss=0.6", f"group.everyone.burst_ms={burst}", f"budget={budget}"
            ),
        ]
        for burst, budget in ((5, 1612), (5, 1660), (10, 1731), (10, 1840))
    ]
    found = false_bounds(cases)
    finish(int(bool(found)), f"{len(found)} of {len(cases)} bounds are false")


@case("U3")
def test_the_predicted_share_is_near_the_measured_one():
    """The predicted share must be near the measured one, also where XOR rows fail."""
    worst = understatement(EXAMPLES / "long-fades.toml", *sets("group.*.burst_ms=70"))
    for loss in (0.70, 0.75):
        worst = max(
            worst,
            understatement(
                KESTREL,
                "--phones",
                4000,
                "--freeze",
                *sets("budget=4000", f"group.pitch-side.loss={loss}"),
            ),
        )
    finish(int(worst > 1.5), f"misses: at least {worst:.1f} times those predicted")
