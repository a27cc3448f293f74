"""`skips` must give an outage its length, also beside slow bursts or parts of seconds."""

from bugs.harness.case import write
from bugs.harness.tables import fit, judge, lost_of, sum_up


def walk(clock, packets, outage):
    rows = (f"{clock(packet)},0" for packet in packets if packet not in outage)
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", "--skips=time")


bursts = walk(lambda packet: 1000 * (packet // 50) + packet % 50, range(1000), range(550, 650))
judge("a burst a second", bursts, lost_of, (100, 1000), may_refuse=False)
seconds = walk(lambda packet: f"12:04:{packet // 50:02}", range(13, 2513), range(458, 1958))
judge("whole seconds", seconds, lost_of, (1500, 2500), may_refuse=False)
sum_up()
