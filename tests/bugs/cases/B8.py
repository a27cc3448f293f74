"""Only `sent` is a running total, and the walk has a few outages. They must not cancel out."""

from bugs.harness.case import need, write
from bugs.harness.tables import fit, judge, lost_of, sum_up


def counts(every, *options):
    rows = (f"{100 * row},{80 if row % every == 5 else 0}" for row in range(1, 201))
    return fit(write("walk.csv", ["sent,lost", *rows]), "counts", *options)


need(counts(10, "--totals")["status"] == 2, "the file with twenty outages is not refused")
judge("five outages", counts(40), lost_of, (400, 20000))
judge("five outages, with the key offered", counts(40, "--totals"), lost_of, (400, 20000))
sum_up()
