"""`skips` gives an outage its length where a tick of the time holds two rows or three by turns."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up


def walk(interval, tick_ms):
    """No rows for 750 packets. A spreadsheet saves times to a tenth of a second."""
    times = ((at * interval + 7) // tick_ms * tick_ms for at in range(7500) if at // 750 != 4)
    rows = (f"{ms // 3600000}:{ms // 60000 % 60:02}:{ms % 60000 / 1000:06.3f},0" for ms in times)
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", "--skips=time", interval=interval)


def lost(answer):
    return answer["trace"]["lost"]


def is_near(got, right):
    return abs(got - right) <= 5


control(walk(40, 10), lost, 750)
for interval, tick_ms in (40, 100), (400, 1000), (60, 100), (30, 100):
    name = f"every {interval} ms, in ticks of {tick_ms} ms"
    judge(name, walk(interval, tick_ms), lost, 750, is_near=is_near)
sum_up()
