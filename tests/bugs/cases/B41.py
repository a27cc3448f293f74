"""A title's unit must be refused also where a year or a count, and a comma, stand before it."""

from bugs.harness.case import conclude, need, write
from bugs.harness.commands import call

SCENARIO = """budget = 30
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 10
target_layer = 2
loss = 0.01
"""
ROWS = [f"{90 + row * 37 % 23},{260 + row * 53 % 71}" for row in range(12)]
TITLES = ["# Final 2024, kB per segment", "# Encoder run 3. KB per segment", "# unit: 1 kB"]


def is_read(title):
    write("sizes.csv", [title, "layer1,layer2", *ROWS])
    return call("plan", write("s.toml", SCENARIO)).returncode != 2


need(is_read("# Final 2024") and not is_read("# Final, kB per segment"), "the controls failed")
read = [title for title in TITLES if is_read(title)]
conclude(not read, f"read as bytes under {read}")
