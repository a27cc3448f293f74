"""Where a row of counts makes up for missing rows, the walk and its outages keep their length."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up

RIGHT = 300, 4000


def walk(*options, silent_rows=False):
    """100 packets a second, and an outage of 4 s in every 10. The totals are those of RFC 3550."""
    rows, received = ["time,expected,received"], 0
    for second in range(300):
        if not 3 <= second % 10 < 7:
            received += 100
            expected = 100 * (second + 1)
        elif not silent_rows:
            continue
        rows.append(f"14:{second // 60:02}:{second % 60:02},{expected},{received}")
    columns = "--column=sent=expected,received=received"
    return fit(write("walk.csv", rows), "counts", columns, "--totals", *options)


def lengths_of(answer):
    return round(answer["trace"]["seconds"]), round(answer["trace"]["longest_outage_ms"])


def is_near(got, right):
    return all(abs(one - other) <= other / 50 for one, other in zip(got, right))


control(walk(silent_rows=True), lengths_of, RIGHT)
judge("no rows in an outage", walk(), lengths_of, RIGHT, is_near=is_near)
judge("with skips", walk("--skips=time"), lengths_of, RIGHT, may_refuse=False, is_near=is_near)
sum_up()
