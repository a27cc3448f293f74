"""An outage that hides a turn of 16 bits must stay whole, wherever the numbers start."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up

SENT = 200_000  # 80 s at 2,500 packets a second.
OUTAGE = range(50_000, 150_000)
RIGHT = len(OUTAGE), 40_000


def walk(start, *options, timed=False):
    rows = (
        (f"{at / 2500:.4f}," if timed else "") + str((start + at) % 65536)
        for at in range(SENT)
        if at not in OUTAGE
    )
    file = write("walk.csv", ["time,seq" if timed else "seq", *rows])
    return fit(file, "received-seq", "--column=seq", f"--sent={SENT}", *options, interval=0.4)


def outage_of(answer):
    return answer["trace"]["lost"], round(answer["trace"]["longest_outage_ms"])


control(walk(0), outage_of, RIGHT)
for start in 1234, 40_000:
    judge(f"from {start}", walk(start), outage_of, RIGHT)
    with_skips = walk(start, "--skips=time", timed=True)
    judge(f"from {start}, with skips", with_skips, outage_of, RIGHT, may_refuse=False)
sum_up()
