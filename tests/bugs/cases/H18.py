"""Segments too short for this store must be refused, or stay on air."""

from bugs.harness.case import BUG, RIGHT, finish
from bugs.harness.commands import harm, summary
from bugs.harness.runs import Run

SCENARIO = """
segments = 6000
segment_ms = 2
budget = 20
packet_bytes = 100
[video]
layer_packets = [4]
[[group]]
name = "stand"
phones = 20
target_layer = 1
loss = 0.02
"""
run = Run("run", SCENARIO)
if run.refused():
    finish(RIGHT, f"refused: {run.said.splitlines()[-1]}")
verdict = run.result()
finish(BUG if harm(verdict).get("off_air") else RIGHT, f"accepted: {summary(verdict)}")
