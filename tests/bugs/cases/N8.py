"""The worst phone's bound must hold where peaks keep in step with a trace that is nearly periodic.
"""

from bugs.harness.case import write
from bugs.harness.claims import judge, worst_phone_keeps_bound, write_trace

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
