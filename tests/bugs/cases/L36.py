"""The times must be checked across a join as they are within one file."""

import datetime

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

RIGHT = 3270, 30000
PIECES = range(150), range(180, 300)


def walk(pieces, form="%H:%M:%S", begins=(14, 10, 0)):
    start = datetime.datetime(2026, 3, 4, *begins)
    files = []
    for piece in pieces:
        rows = (f"{start + datetime.timedelta(seconds=at):{form}},100,1" for at in piece)
        files.append(write(f"walk{len(files)}.csv", ["time,sent,lost", *rows]))
    return fit(files, "counts", "--column=sent=sent,lost=lost", "--joined", "--skips=time")


control(walk(PIECES), lost_of, RIGHT)
judge("over midnight", walk(PIECES, begins=(23, 57, 20)), lost_of, RIGHT)
judge("over one o'clock", walk(PIECES, "%I:%M:%S %p", (12, 57, 20)), lost_of, RIGHT)
judge("minutes over the hour", walk(PIECES, "%M:%S.0", (14, 57, 20)), lost_of, RIGHT)
judge("pieces in the wrong order", walk(PIECES[::-1]), lost_of, RIGHT)
judge("pieces that overlap", walk((range(200), range(100, 300))), lost_of, (300, 30000))
short = write("short.csv", ["time,sent,lost", *(f"{at},100,1" for at in range(150, 153))])
first, last = (
    write(f"{name}.csv", ["time,sent,lost", *(f"{at},100,1" for at in piece)])
    for name, piece in (("first", range(150)), ("last", range(183, 300)))
)
answer = fit([first, short, last], "counts", "--column=sent=sent,lost=lost", "--joined")
judge("after a piece of three rows", answer, lost_of, RIGHT)
sum_up()
