"""Rows without a sequence number, before or after the stream, must not become lost packets."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

OUTAGE = range(2000, 2300)
RIGHT = 300, 6000


def capture(rejoining):
    """Other frames come before and after the stream, and when the phone joins the network again."""
    rows = [f"{row * 0.01:.4f}," for row in range(200)]
    for seq in range(6000):
        if seq not in OUTAGE:
            rows.append(f"{2 + seq * 0.01:.4f},{seq}")
        elif seq >= OUTAGE.stop - rejoining:
            rows.append(f"{2 + seq * 0.01:.4f},")
    rows += [f"{62 + row * 0.01:.4f}," for row in range(150)]
    file = write("walk.csv", ["frame.time_relative,rtp.seq", *rows])
    return fit(file, "received-seq", "--column=rtp.seq", interval=10)


control(capture(0), lost_of, RIGHT)
judge("four frames of a handshake in the outage", capture(4), lost_of, RIGHT)

rows = ["time,event,seq", *["0,config,"] * 12]
for seq in range(6000):
    if seq % 100 not in range(50, 55):
        rows.append(f"{seq * 0.01:.2f},rx,{seq}")
    elif seq % 100 == 54:
        rows.append(f"{seq * 0.01:.2f},gap,")
file = write("log.csv", rows + ["60,stats,"] * 20)
answer = fit(file, "received-seq", "--column=seq", "--where=event=rx", interval=10)
judge("a log of events", answer, lost_of, RIGHT)
sum_up()
