"""A capture whose packets arrive in bursts must be read, as in 0.4.0, and never gain losses."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(6000)
RIGHT = 600, 6000


def capture(burst, *options):
    """A packet every 10 ms on average. Those of one burst are 0.3 ms apart."""
    times = ((seq - seq % burst) * 0.01 + seq % burst * 0.0003 for seq in range(6000))
    rows = (f"{time:.6f},{seq}" for seq, time in enumerate(times) if seq not in LOST)
    file = write("walk.csv", ["frame.time_relative,rtp.seq", *rows])
    return fit(file, "received-seq", "--column=rtp.seq", *options, interval=10)


control(capture(1), lost_of, RIGHT)
for name, burst in ("a video frame", 4), ("a Wi-Fi beacon", 10), ("an LTE broadcast period", 32):
    answer = capture(burst)
    judge(f"a burst for {name}", answer, lost_of, RIGHT, may_refuse=False)
    if "--skips" in answer["stderr"]:
        judge("  with the key offered", capture(burst, "--skips=1"), lost_of, RIGHT)
sum_up()
