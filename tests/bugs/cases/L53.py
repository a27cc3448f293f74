"""Whole seconds beside a loop of `sleep 1` are rounding, and no missing rows."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up


def walk(period_ms, *options, form="{:.0f}"):
    """Every row is there, each loses one packet, and `interval_ms` is the true period."""
    rows = (
        f"{form.format(1_799_000_000.3 + row * period_ms / 1000)},{period_ms},1"
        for row in range(300)
    )
    file = write("walk.csv", ["time,sent,lost", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost", *options, interval=period_ms)


def lost(answer):
    return answer["trace"]["lost"]


control(walk(1015, "--skips=time", form="{:.3f}"), lost, 300)
for period_ms in 1004, 1015:
    judge(f"every {period_ms} ms", walk(period_ms), lost, 300, may_refuse=False)
    judge(f"every {period_ms} ms, with skips", walk(period_ms, "--skips=time"), lost, 300)
sum_up()
