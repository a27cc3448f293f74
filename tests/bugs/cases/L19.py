"""An outage must not vanish because a walk's log was cut into pieces there."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up


def numbers(gap):
    """A walk of 100,000 packets, 4 ms apart, whose one outage lies between its two files."""
    return fit(
        [write("walk1.txt", range(50000)), write("walk2.txt", range(50000 + gap, 100000))],
        "received-seq",
        "--joined",
        interval=4,
    )


def totals(*cuts, late=False):
    """Running totals, a row every 5 s. Row 300 counts an outage of 1,000 packets, or if `late`,
    that of the four rows before.
    """
    sent = [1250 * (296 if late and 296 <= row < 300 else row + 1) for row in range(600)]
    rows = [f"{count},{(5000 if late else 1000) * (row >= 300)}" for row, count in enumerate(sent)]
    ends = [0, *cuts, 600]
    files = [
        write(f"log{i}.csv", ["sent,lost"] + rows[ends[i] : ends[i + 1]])
        for i in range(len(cuts) + 1)
    ]
    return fit(files, "counts", "--totals", "--joined", interval=5000)


def lost(answer):
    return answer["trace"]["lost"]


control(numbers(2999), lost, 2999)
control(totals(), lost, 1000)
control(totals(100), lambda answer: round(lost(answer), -2), 1000)
control(totals(late=True), lost, 5000)


def near(got, right):
    return abs(got - right) <= right / 10


for gap in 3000, 7500:
    judge(f"sequence numbers, {gap} lost between the pieces", numbers(gap), lost, gap)
judge(
    "totals, cut just before the row that counts the outage", totals(300), lost, 1000, is_near=near
)
judge("totals that count late, cut in the outage", totals(298, late=True), lost, 5000, is_near=near)
sum_up()
