"""Slow seconds of a varying rate are no missing rows, and doubled rows are no varying rate."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def flags(times, *options, interval=10):
    rows = (f"{time},{int(at % 50 == 7)}" for at, time in enumerate(times))
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options, interval=interval), lost_of


def is_near(got, right):
    return abs(got[0] - right[0]) < 100


rates = [rate for rate in (60, 130, 80, 120) * 4 for _ in range(4)]
seconds = [second for second, rate in enumerate(rates) for _ in range(rate)]
control(*flags(at // 100 for at in range(6000)), (120, 6000))
judge("whole seconds", *flags(seconds), (125, len(seconds)), may_refuse=False)
holed = [second for second in seconds if not 30 <= second < 35]
judge("  an outage", *flags(holed), None)
judge("  with skips", *flags(holed, "--skips=time"), (615, 0), False, is_near)
faster = [second for second in range(60) for _ in range(190 if second % 20 > 14 else 68)]
judge("  where most seconds are slow", *flags(at for at in faster if not 22 < at < 26), None)
doubled = [5 * at for at in range(5000) for _ in range(1 + (2500 < at < 3500))]
judge("doubled rows", *flags(doubled, interval=4.5), None)
sum_up()
