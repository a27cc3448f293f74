"""A coarse time must not vouch for a narrow counter whose whole turns it cannot show."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(clock, bits, interval, sent, outage, *options):
    """Four outages, each a little longer than a turn."""
    lost = {first + at for first in range(10_000, 80_000, 20_130) for at in range(outage)}
    rows = (
        f"{clock(0.3 + at * interval / 1000)},{(at + 3) % 2**bits}"
        for at in range(sent)
        if at not in lost
    )
    file = write("walk.csv", ["time,seq", *rows])
    options = "--column=seq", f"--wrap-bits={bits}", *options
    answer = fit(file, "received-seq", *options, interval=interval)
    return answer, lost_of, (len(lost), sent)


def minutes(seconds):
    return f"1/6/2027 14:{seconds // 60:02.0f}"


control(*walk(int, 10, 0.4, 90_000, 1000 // 2, "--short-outages"))
judge("10 bits at 2,500 a second, whole seconds", *walk(int, 10, 0.4, 90_000, 1100))
judge("8 bits at 1,000 a second, whole seconds", *walk(int, 8, 1, 90_000, 520))
judge("10 bits at 100 a second, a spreadsheet's minutes", *walk(minutes, 10, 10, 90_000, 1100))
sum_up()
