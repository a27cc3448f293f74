"""Neither a time in three columns nor a last line that was cut off may change the losses."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(per_second, outage_s, *options):
    times = (50_000 + at / per_second + outage_s * (at >= 500) for at in range(1000))
    rows = (
        f"{time // 3600:.0f},{time // 60 % 60:.0f},{time % 60:.2f},{int(at % 50 == 7)}"
        for at, time in enumerate(times)
    )
    file = write("walk.csv", ["hour,min,sec,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options, interval=1000 // per_second), lost_of


def counts(last):
    file = write("walk.csv", ["sent,received", *["100,98"] * 50])
    file.write_text(file.read_text() + last)
    return fit(file, "counts"), lost_of


control(*walk(10, 0), (20, 1000))
control(*counts("100,98"), (102, 5100))
judge("a row a second", *walk(1, 0), (20, 1000), may_refuse=False)
for seconds in 60, 70:
    judge(f"{seconds} s", *walk(10, seconds), None)
    lost = 10 * seconds
    judge("  with skips", *walk(10, seconds, "--skips=sec"), (20 + lost, 1000 + lost), False)
judge("cut off", *counts("100,9"), None)
judge("  and ended", *counts("100,9\n"), (191, 5100), may_refuse=False)
sum_up()
