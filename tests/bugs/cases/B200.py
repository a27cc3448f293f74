"""The part of an event that lies after the run's end must not widen an interval."""

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import layercast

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
