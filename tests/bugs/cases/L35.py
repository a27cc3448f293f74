"""In a log of two receivers, the chosen one's outage at the start or the end must not vanish."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(form, dead, *options):
    """Receiver a writes nothing while it is dead, and b goes on."""
    headings, cells = ("sent,lost", "100,0") if form == "counts" else ("lost", "0")
    rows = (f"{at},{ue},{cells}" for at in range(300) for ue in "ab" if ue == "b" or at not in dead)
    file = write("walk.csv", [f"time,ue,{headings}", *rows])
    column = "--column=sent=sent,lost=lost" if form == "counts" else "--column=lost"
    return fit(file, form, column, "--where=ue=a", *options, interval=1000)


for form, right in ("counts", (3000, 30000)), ("1-is-lost", (30, 300)):
    control(walk(form, range(100, 130), "--skips=time"), lost_of, right)
    for dead in range(270, 300), range(30):
        judge(f"{form}, dead in {dead}", walk(form, dead), lost_of, right)
        judge("  with skips", walk(form, dead, "--skips=time"), lost_of, right)
sum_up()
