"""A sweep's multiply-adds must be for the channels that the phones see, also with --freeze."""

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.commands import as_json, new_directory

PHONES = 100
venue = write(
    "venue.toml",
    f"""
budget = 800
segments = 1
spread_ms = 0
[video]
layer_kbps = [300, 1000, 2000, 4000]
[coding]
scheme = "systematic"
[[group]]
name = "stands"
phones = {PHONES}
target_layer = 4
loss = 0.02
""",
)


def worst_error(*options):
    out = new_directory()
    points = as_json(
        "sweep", venue, "--vary", "group.*.loss=0.02,0.2", "--simulate", "--out", out, *options
    )["points"]
    errors = []
    for number, point in enumerate(points, 1):
        replays = [
            as_json("explain", out / "points" / str(number), "--phone", phone, "--segment", 0)
            for phone in range(PHONES)
        ]
        done = (
            sum(layer["multiply_adds"] for replay in replays for layer in replay["layers"]) / PHONES
        )
        figure = (
            f"at a loss of {point['values']['group.*.loss']}, the sweep says"
            f" {point['mean_multiply_adds']:.0f} multiply-adds, and the phones did {done:.0f}"
        )
        print("  " + figure)
        errors.append((abs(done / point["mean_multiply_adds"] - 1), figure))
    return max(errors)


print("control, with no --freeze:")
if worst_error()[0] > 0.25:
    finish(UNSURE, "the control is off too")
print("with --freeze:")
off, figure = worst_error("--freeze")
finish(int(off > 0.25), figure)
