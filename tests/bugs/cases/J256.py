"""The key skips must give an outage its length."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def flags(times, *options, interval=10):
    rows = (f"{time},{int(at % 50 == 7)}" for at, time in enumerate(times))
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options, interval=interval), lost_of


def is_near(got, right):
    return abs(got[1] - right[1]) <= 100


def frames(lost):
    """Three a second. Every 25th is a key frame of six times the mean."""
    sizes = (600 if at % 25 == 0 else 79 for at in range(200))
    return [
        round(at / 3, 3) for at, size in enumerate(sizes) if at not in lost for _ in range(size)
    ]


control(*flags(at / 100 for at in range(5000)), (100, 5000))
answer = flags(frames(range(90, 100)), "--skips=time", interval=3.45)
judge(
    "a key frame follows",
    *answer,
    (0, len(frames([]))),
    False,
    lambda got, right: got[1] > right[1] - 300,
)
slow = (at * 11 // 1000 for at in range(5000) if not 2000 <= at < 2300)
judge("a sender that is a tenth slow", *flags(slow, "--skips=time"), (0, 5000), True, is_near)
packed = (300 + at // 20 + 100 * (at >= 940) - at // 940 for at in range(1100))
judge("346 and 446", *flags(packed, "--skips=time", interval=50), (0, 2280), True, is_near)
sum_up()
