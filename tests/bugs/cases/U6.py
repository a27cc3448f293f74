"""A larger budget must not shed more segments."""

from bugs.harness.case import EXAMPLES, finish
from bugs.harness.claims import shed_segments

budgets = (1800, 2400, 2500, 2600)
shed = shed_segments(EXAMPLES / "full-match.toml", budgets)
finish(int(shed != sorted(shed, reverse=True)), f"segments shed at {budgets} slots: {shed}")
