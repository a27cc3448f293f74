"""The 95% interval holds the mean over all seeds, and is no wider than it must be."""

from statistics import fmean

from cases.harness.case import CONTROL, KESTREL, conclude, finish, need, write
from cases.harness.claims import at_least, layercast
from cases.harness.commands import sets, simulate
from cases.marks import case


@case("B200")
def test_an_event_after_the_end_widens_nothing():
    """The part of an event that lies after the run's end must not widen an interval."""
    CELL = """
budget = 200
packet_bytes = 16
segments = 300
[video]
layer_packets = [40]
[[group]]
name = "a"
phones = 200
target_layer = 1
loss = [0.05, 0.1]
"""

    def lower_limit(fades, *event):
        text = '[[event]]\ngroup = "a"\nloss = 0.7\nat_s = {}\nfor_s = {}\n' + fades
        scenario = write("s.toml", CELL + (text.format(*event) if event else ""))
        return layercast("simulate", scenario)["groups"][0]["confidence_interval"][0]

    def pairs_with(fades):
        """The phones meet the same in both runs of a pair."""
        return [
            (lower_limit(fades), lower_limit(fades) if CONTROL else lower_limit(fades, 2700, 900)),
            (lower_limit(fades, 295, 10), lower_limit(fades, 295, 10 if CONTROL else 3000)),
        ]

    def described(pairs):
        return (
            "without and with an event after the end: {:.3%} and {:.3%}; "
            "with one that just reaches the end, and far beyond: {:.3%} and {:.3%}"
        ).format(*pairs[0], *pairs[1])

    steady, fading = pairs_with(""), pairs_with("burst_ms = 20000\n")
    conclude(
        all(1 - longer <= 2 * (1 - plain) for plain, longer in steady + fading),
        f"{described(steady)}\nwith long fades, {described(fading)}",
    )


@case("B201")
def test_a_harmless_event_widens_nothing():
    """An event that can cost no seat anything must not widen an interval."""
    CELL = """
budget = 200
packet_bytes = 16
segments = 300
[video]
layer_packets = [40]
[[group]]
name = "a"
phones = 200
target_layer = 1
loss = {}
""".format(
        0.1 if CONTROL else [0.05, 0.1]
    )
    EVENT = '[[event]]\ngroup = "a"\nat_s = 0\nfor_s = 300\nloss = 0.001\n'

    # The worst seat hears about 180 packets and needs 40, with the event or without it.
    calm, struck = (
        layercast("simulate", write("s.toml", text))["groups"][0]["confidence_interval"][0]
        for text in (CELL, CELL + EVENT)
    )
    conclude(
        1 - struck <= 2 * (1 - calm),
        f"the lower limit is {calm:.3%}, and {struck:.3%} under an event that loses 0.1%",
    )


@case("B202")
def test_it_holds_where_an_event_meets_varying_sizes():
    """The 95% interval must hold the mean over all seeds where an event meets sizes that vary."""
    scenario = write(
        "s.toml",
        f"""
budget = 80
packet_bytes = 16
spread_ms = 0
segments = 10
[video]
layer_packets = [{50 if CONTROL else 40}]
variation = {0 if CONTROL else 0.5}
[coding]
scheme = "systematic"
[[group]]
name = "a"
phones = 300
target_layer = 1
loss = 0.05
[[event]]
at_s = 5
for_s = 1
group = "a"
loss = 0.35
""",
    )
    groups = [layercast("simulate", scenario, f"seed={seed}")["groups"][0] for seed in range(1, 41)]
    mean = fmean(group["share"] for group in groups)
    intervals = [group["confidence_interval"] for group in groups]
    outside = sum(not low <= mean <= high for low, high in intervals)
    conclude(
        at_least(outside, len(groups), 0.05) > 1e-3,
        (
            f"the mean over the seeds is {mean:.2%}, and {outside} of {len(groups)} intervals leave"
            " it out"
        ),
    )


@case("B42")
def test_it_holds_with_shared_fades_beside_a_mild_event():
    """With a spread and shared fades, the 95% interval must hold the mean also beside a mild
    event.
    """
    SEEDS = 40
    CELL = """budget = 30
packet_bytes = 16
segments = 40
segment_ms = 100
spread_ms = 900
shared_fades = { loss = 0.15, burst_ms = 10 }
[video]
layer_packets = [20]
[coding]
scheme = "systematic"
packets = [26]
[[group]]
name = "a"
phones = 200
target_layer = 1
loss = 0.01
"""
    EVENTS = "".join(
        f'[[event]]\nat_s = {at}\nfor_s = 1\ngroup = "a"\nloss = 0.01\n' for at in (1, 3)
    )

    scenario = write("s.toml", CELL + ("" if CONTROL else EVENTS))
    groups = [simulate(scenario, "--seed", seed)["groups"][0] for seed in range(1, SEEDS + 1)]
    mean = sum(group["share"] for group in groups) / SEEDS
    held = sum(
        low <= mean <= high for low, high in (group["confidence_interval"] for group in groups)
    )
    conclude(held >= 0.8 * SEEDS, f"{held} of {SEEDS} intervals hold the mean of {mean:.1%}")


@case("J43")
def test_it_holds_where_phones_lose_the_same_packets():
    """The 95% interval must hold the mean also where phones lose the same packets."""
    SEEDS = 60
    # A phone hears every other slot, which is just enough unless the rows are singular.
    write("turns.txt", "01" * 100_000 + "\n")
    scenario = write(
        "s.toml",
        """budget = 80
packet_bytes = 16
spread_ms = 0
[video]
layer_packets = [40]
[coding]
scheme = "systematic"
packets = [80]
[[group]]
name = "a"
phones = 400
target_layer = 1
trace = { file = "turns.txt", format = "1-is-lost", interval_ms = 12.5 }
""",
    )
    groups = [simulate(scenario, "--seed", seed)["groups"][0] for seed in range(1, SEEDS + 1)]
    mean = sum(group["share"] for group in groups) / SEEDS
    held = sum(
        low <= mean <= high for low, high in (group["confidence_interval"] for group in groups)
    )
    conclude(held >= 0.85 * SEEDS, f"{held} of {SEEDS} intervals hold the mean of {mean:.2%}")


@case("N22")
def test_it_holds_where_the_seed_draws_the_sizes():
    """The 95% interval must hold the mean over all seeds where the seed also draws the sizes."""
    # The control has one such draw of sizes for all seeds.
    PEAK = write("sizes.csv", ["layer1", *[320] * 29, 518])
    sizes = f'sizes = "{PEAK}"' if CONTROL else "layer_packets = [20]\nvariation = 0.62"
    scenario = write(
        "s.toml",
        f"""
budget = 32
packet_bytes = 16
[video]
{sizes}
[coding]
scheme = "systematic"
packets = [32]
[[group]]
name = "a"
phones = 300
target_layer = 1
loss = 0.001
""",
    )
    groups = [layercast("simulate", scenario, f"seed={seed}")["groups"][0] for seed in range(1, 41)]
    mean = sum(group["share"] for group in groups) / len(groups)
    intervals = [group["confidence_interval"] for group in groups]
    outside = sum(not low <= mean <= high for low, high in intervals)
    conclude(
        at_least(outside, len(groups), 0.05) > 1e-3,
        f"the mean over {len(groups)} seeds is {mean:.2%}, and {outside} intervals leave it out",
    )


@case("N30")
def test_a_sweeps_point_has_the_interval_of_simulate():
    """A feasible point of `sweep --simulate` must have the interval that `simulate` gives it."""
    scenario = write(
        "s.toml",
        f"""
budget = 60
packet_bytes = 16
[video]
layer_kbps = [4]
variation = {0 if CONTROL else 0.3}
[[group]]
name = "a"
phones = 2000
target_layer = 1
loss = 0.1
""",
    )
    alone = layercast("simulate", scenario)["groups"][0]
    point = layercast("sweep", scenario, "--vary=budget=60", "--simulate")["points"][0]
    swept = point["groups"][0]
    need(point["feasible"] and swept["measured"] == alone["share"], "the two runs differ")
    low = alone["confidence_interval"][0]
    conclude(
        abs(swept["measured_low"] - low) < 1e-6,
        (
            f"the interval begins at {low:.3%} in simulate, and at {swept['measured_low']:.3%} in"
            " sweep"
        ),
    )


@case("N31")
def test_it_holds_where_a_seed_may_deal_no_bad_seat():
    """The 95% interval must hold the mean over all seeds where a seed may deal no bad seat, be
    it bad by itself or only under an event.
    """
    LOSS = 0.35 if CONTROL else [0, 0.4]
    SEEDS = 20

    def groups_with(channel):
        scenario = write(
            "s.toml",
            f"""
budget = 180
packet_bytes = 16
segments = 500
[video]
layer_packets = [100]
[coding]
scheme = "systematic"
packets = [180]
[[group]]
name = "a"
phones = 5
target_layer = 1
{channel}
""",
        )
        return [
            layercast("simulate", scenario, f"seed={1 + at}")["groups"][0] for at in range(SEEDS)
        ]

    def left_out(mean, groups):
        intervals = [group["confidence_interval"] for group in groups]
        return sum(not low <= mean <= high for low, high in intervals)

    always = groups_with(f"loss = {LOSS}")
    mean = always[0]["predicted"]  # Exact, since losses are independent and the code is dense.
    for_half = groups_with(
        f'loss = 0\n[[event]]\ngroup = "a"\nat_s = 0\nfor_s = 250\nloss = {LOSS}'
    )
    outside = [left_out(mean, always), left_out((1 + mean) / 2, for_half)]
    conclude(
        at_least(max(outside), SEEDS, 0.05) > 1e-3,
        f"of {SEEDS} intervals, these leave the mean out without an event and with one: {outside}",
    )


@case("N32")
def test_it_holds_where_other_seeds_shed_a_peak():
    """The 95% interval must hold the mean over all seeds where other seeds draw a peak to shed."""
    # In the control, every size that a seed can draw fits.
    scenario = write(
        "s.toml",
        f"""
budget = {24 if CONTROL else 23}
packet_bytes = 16
segments = 200
shed_peaks = true
promise = 0.95
[video]
layer_packets = [5, 5, 5]
variation = 0.6
[[group]]
name = "a"
phones = 50
target_layer = 3
loss = 0
""",
    )
    runs = [layercast("simulate", scenario, f"seed={seed}") for seed in range(1, 31)]
    need(all("verdict" in run for run in runs), "a seed was refused")
    groups = [run["groups"][0] for run in runs]
    mean = sum(group["share"] for group in groups) / len(groups)
    intervals = [group["confidence_interval"] for group in groups]
    outside = sum(not low <= mean <= high for low, high in intervals)
    conclude(
        at_least(outside, len(groups), 0.05) > 1e-3,
        f"the mean over {len(groups)} seeds is {mean:.2%}, and {outside} intervals leave it out",
    )


@case("U13")
def test_an_events_change_does_not_widen_it():
    """The change that an event makes must not widen the interval, also with a spread."""
    event = 'event=[{at_s=10,for_s=10,group="lower-bowl",loss=0.5}]'
    groups = [
        simulate(KESTREL, *sets("budget=1100", event), "--phones", 2000, "--seed", seed)["groups"][
            1
        ]
        for seed in (1, 2, 3, 4)
    ]
    shares = [group["share"] for group in groups]
    low, high = groups[0]["confidence_interval"]
    finish(
        int(high - low > 0.05),
        (
            f"four seeds give {min(shares):.1%} to {max(shares):.1%}; "
            f"the interval is {low:.1%} to {high:.1%}"
        ),
    )
