"""Phones outside coverage, with a move."""

import re

from cases.harness.case import CONTROL, conclude, need, write
from cases.harness.commands import simulate
from cases.marks import case

SCENARIO = """budget = 200
segments = 4
video.layer_kbps = [200]
group = [
  { name = "bowl", phones = 1000, target_layer = 1, loss = 0.05 },
  { name = "bar", phones = 50, target_layer = 1, loss = [0.1, 0.5], coverage = 0.8 },
]
"""
MOVE = 'move = [{ at_s = 0, for_s = 4, from = "bowl", to = "bar", share = 0.9 }]\n'


@case("V197")
def test_the_verdict_counts_the_visitors_that_it_leaves_out():
    verdict = simulate(write("s.toml", SCENARIO + ("" if CONTROL else MOVE)))
    left_out = verdict["groups"][1]["outside_coverage"]["present"] // 4
    notes = [note for note in verdict["notes"] if "outside coverage" in note]
    need(notes, "no note tells of them")
    said = sum(int(number) for number in re.findall(r"\d+", notes[0].replace(",", "")))
    conclude(said >= left_out, f"{left_out} phones are never judged. {notes[0]}")
