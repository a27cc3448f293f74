"""A column of flags in which a lost packet's row is empty must give its losses, or be refused."""

from bugs.harness.case import write
from bugs.harness.tables import fit, judge, lost_of, one_in_ten, sum_up

lost = one_in_ten(30000)
walk = write("t.txt", ("" if packet in lost else 1 for packet in range(30000)))
judge("empty where lost", fit(walk, "0-is-lost"), lost_of, (3000, 30000))
answer = fit(walk, "0-is-lost", "--empty=lost")
judge("with the key that the refusal offers", answer, lost_of, (3000, 30000), may_refuse=False)
sum_up()
