"""The predicted share must be near the measured one, also where XOR rows fail."""

from bugs.harness.case import EXAMPLES, KESTREL, finish
from bugs.harness.claims import understatement
from bugs.harness.commands import sets

worst = understatement(EXAMPLES / "long-fades.toml", *sets("group.*.burst_ms=70"))
for loss in (0.70, 0.75):
    worst = max(
        worst,
        understatement(
            KESTREL,
            "--phones",
            4000,
            "--freeze",
            *sets("budget=4000", f"group.pitch-side.loss={loss}"),
        ),
    )
finish(int(worst > 1.5), f"misses: at least {worst:.1f} times those predicted")
