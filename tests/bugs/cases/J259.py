"""An outage must keep its length where it is just short of a turn of the sequence numbers."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(length):
    numbers = (str((5 + at) % 256) for at in range(1500) if not 700 <= at < 700 + length)
    answer = fit(write("walk.txt", list(numbers)), "received-seq", "--sent=1500", "--wrap-bits=8")
    return answer, lost_of, (length, 1500)


control(*walk(200))
judge("250 of a turn of 256", *walk(250))
sum_up()
