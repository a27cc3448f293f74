"""A heading's kB must be refused also where a capital follows it, as 0.4.0 did."""

from bugs.harness.case import conclude, need, write
from bugs.harness.commands import call

SCENARIO = """budget = 30
[video]
sizes = "sizes.csv"
columns = ["{}", "{}"]
[[group]]
name = "a"
phones = 10
target_layer = 2
loss = 0.01
"""
ROWS = [f"{90 + row * 37 % 23},{260 + row * 53 % 71}" for row in range(12)]


def is_read(heading):
    names = [heading.format(layer) for layer in ("Base", "Top")]
    write("sizes.csv", [",".join(names), *ROWS])
    return call("plan", write("s.toml", SCENARIO.format(*names))).returncode != 2


need(is_read("{}Bytes") and not is_read("{}KB"), "the controls failed")
read = [one for one in ("{}KBPerSegment", "sizeKB{}", "kB{}", "KiB{}") if is_read(one)]
conclude(not read, f"read as bytes: {[one.format('Base') for one in read]}")
