"""An outage must not vanish beside whole seconds where rows come every 600 to 667 ms."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

RIGHT = 6540, 60_000


def walk(interval, *options):
    """A row for each scheduling period, and none for 60 of the 600."""
    seconds = (row * interval // 1000 for row in range(600) if not 200 <= row < 260)
    rows = (f"14:{second // 60:02}:{second % 60:02},100,1" for second in seconds)
    file = write("walk.csv", ["time,sent,lost", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost", *options, interval=interval)


def is_near(got, right):
    return abs(got[0] - right[0]) <= 200


control(walk(1000, "--skips=time"), lost_of, RIGHT)
for interval in 600, 640:
    judge(f"every {interval} ms", walk(interval), lost_of, RIGHT, is_near=is_near)
sum_up()
