"""Joined pieces of a capture in bursts must be read, also if they part between two bursts."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(6000)
RIGHT = 600, 6000


def piece(name, numbers):
    rows = (
        f"{1772633407 + seq // 10 * 0.1 + seq % 10 * 0.0003:.6f},{seq}"
        for seq in numbers
        if seq not in LOST
    )
    return write(name, ["frame.time_epoch,rtp.seq", *rows])


def capture(cut, *options):
    files = [piece("walk1.csv", range(cut)), piece("walk2.csv", range(cut, 6000))]
    return fit(files, "received-seq", "--column=rtp.seq", "--joined", *options, interval=10)


control(capture(3005), lost_of, RIGHT)
judge("parted in a pause", capture(3000), lost_of, RIGHT, may_refuse=False)
judge("  with the key offered", capture(3000, "--skips=1"), lost_of, RIGHT)
sum_up()
