"""A pause that `where` leaves out of a table of counts is no outage: nothing was sent in it."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

ROWS = range(300)
PAUSE = range(100, 160)
RIGHT = 240, 24_000


def read(paused, *options):
    rows = (f"{at},paused,{paused}" if at in PAUSE else f"{at},run,100,{at % 3}" for at in ROWS)
    file = write("walk.csv", ["time,state,sent,lost", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost", "--where=state=run", *options)


control(read("100,0", "--skips=time"), lost_of, RIGHT)
judge("zeros, with skips", read("0,0", "--skips=time"), lost_of, RIGHT, may_refuse=False)
judge("no counts, with skips", read(",", "--skips=time"), lost_of, RIGHT)
judge("zeros", read("0,0"), lost_of, RIGHT, may_refuse=False)
sum_up()
