"""An outage must not vanish because it begins in the first of a file's whole seconds."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up

OUTAGE = 1500  # 30 s.


def walk(first, *options):
    """50 packets a second. The logger writes a row for each that arrives, good or bad."""
    lost = set(range(first, first + OUTAGE))
    lost |= {at for at in range(2000, 15_000) if at % 25 == 7}
    rows = (f"14:{at // 3000:02}:{at // 50 % 60:02},0" for at in range(15_000) if at not in lost)
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options)


def longest_s(answer):
    return round(answer["trace"]["longest_outage_ms"] / 1000)


def is_near(got, right):
    return abs(got - right) <= 1


control(walk(100, "--skips=time"), longest_s, 30)
judge("from 0.5 s", walk(25, "--skips=time"), longest_s, 30, is_near=is_near)
sum_up()
