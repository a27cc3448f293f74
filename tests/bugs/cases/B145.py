"""At `min_budget_at_promise`, best effort must keep the promise, also with a choice of modes."""

import base64
import zlib

from bugs.harness.case import conclude, need, write
from bugs.harness.claims import layercast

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
