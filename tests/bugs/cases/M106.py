"""With `skips`, a sender's slow spell must not be read as missing rows."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def flags(slow_rate):
    rates = [slow_rate if 50 <= second < 58 else 50 for second in range(120)]
    rows = [f"{second},0" for second, rate in enumerate(rates) for _ in range(rate)]
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", "--skips=time"), lost_of, (0, len(rows))


control(*flags(50))
judge("20 rows a second for 8 s", *flags(20))
sum_up()
