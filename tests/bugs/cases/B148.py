"""With one layer, `one-stream` is the plan itself, and must need no more slots."""

import base64
import zlib

from bugs.harness.case import conclude, write
from bugs.harness.claims import layercast

WALKS = """
eNq9lF0OgCAMg29k9h3AW/Hg8U1MMIBM6IjuiZ9lHV1LwrZ0pN1QwnIUK56r4pI6+7kbR6euwXsV+ljXG5Cw0VqViFSZWIxm
huP8QBpdFYQwRWWy/JCmW2R+5HmiE+Tx7sDneegW/0J+9rvgvd9H9XVVJUSmi4jo4Jg2Z02J7pI14Qgej6MQkeIkGhUdKFyX
Yix6mvhCb0ra4xMqBHte
"""
for walk in zlib.decompress(base64.b64decode(WALKS)).decode().split():
    name, flags = walk.split("=")
    write(name, [flags])
scenario = write(
    "s.toml",
    """budget = 40
segments = 200
[video]
layer_kbps = [14]
[[mode]]
name="r"
packet_bytes=100
[[mode]]
name="f"
packet_bytes=125
[[group]]
name="g0"
phones=5
target_layer=1
loss=0.028638031653383633
burst_ms=20
mode_loss={f=[0.12708805256918487, 0.25417610513836975]}
[[group]]
name="g1"
phones=5
target_layer=1
trace={ file = "t1*.txt", format = "1-is-lost", interval_ms = 10 }
mode_loss={f=0.18127604979349585}
""",
)
needs = {
    row["name"]: row["min_budget"] for row in layercast("plan", scenario, "--compare")["compare"]
}
conclude(needs["one-stream"] <= needs["layered"], f"smallest budgets: {needs}")
