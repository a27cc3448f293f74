"""One store member stalls for 0.3 s again and again. The other two are sound, so nothing may go off
air.
"""

from bugs.harness.case import BUG, RIGHT, TMP, UNSURE, finish
from bugs.harness.runs import Run

STAND = """
packet_bytes = 200
budget = 50
spread_ms = 0
[video]
layer_packets = [12, 24]
[[group]]
name = "stand"
phones = 280
target_layer = 2
loss = 0.05
"""


def rehearse(name, pauses):
    scenario = TMP / f"{name}.toml"
    scenario.write_text(
        STAND
        + "".join(
            f'[[fault]]\nat_s = {at_s:.2f}\naction = "pause"\nnode = "store-{member}"\nfor_s ='
            f" {for_s}\n"
            for at_s, member, for_s in pauses
        )
    )
    return Run(
        name,
        scenario,
        "--segments=420",
        "--set=segment_ms=100",
        "--set=plan_ahead=40",
        "--receivers-per-host=1",
        "--force",
    )


def off_air(run):
    return run.result()["causes"].get("off_air", 0)


# Which member leads is a matter of chance. So each has its turn, in two runs, with 2 s of calm
# between.
turns = [(1 + 14 * place, place + 1) for place in range(3)]
stalls = [(begin + 0.32 * number, member, 0.3) for begin, member in turns for number in range(37)]
struck = [rehearse(f"struck-{number}", stalls) for number in range(2)]
control = rehearse("control", [(begin, member, 11.8) for begin, member in turns])
lost = [off_air(run) for run in struck]
finish(
    UNSURE if off_air(control) else BUG if any(lost) else RIGHT,
    (
        f"outcomes off air with one pause of 11.8 s for each member: {off_air(control)}. With 37 of"
        f" 0.3 s: {lost}"
    ),
)
