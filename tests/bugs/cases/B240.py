"""Whole seconds beside sequence numbers must not make a sound walk seem to skip rows."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

SENT = 15_000


def whole_seconds(time):
    return f"14:{time // 60:02.0f}:{int(time % 60):02d}"


def walk(clock, ends, *options):
    """Five minutes at 50 a second. An outage of 3 s ends before each of these packets."""
    lost = {at for end in ends for at in range(end - 150, end)}
    rows = (f"{clock(at / 50)},{at + 1}" for at in range(SENT) if at not in lost)
    file = write("walk.csv", ["time,seq", *rows])
    return fit(file, "received-seq", "--column=seq", *options), lost_of, (len(lost), SENT)


control(*walk(whole_seconds, [5010]))
control(*walk("{:.2f}".format, [5045]))
for name, ends in ("one outage", [5045]), ("two outages", [5040, 6047]):
    judge(name, *walk(whole_seconds, ends), may_refuse=False)
    judge("  with sent", *walk(whole_seconds, ends, f"--sent={SENT}"), may_refuse=False)
    judge("  with skips", *walk(whole_seconds, ends, "--skips=time"), may_refuse=False)
sum_up()
