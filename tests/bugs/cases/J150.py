"""A list of the packets that were lost must not be read as a list of those that arrived."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

lost = one_in_ten(3000)
arrived = [str(i) for i in range(3000) if i not in lost]
control(fit(write("t.csv", ["seq", *arrived]), "received-seq"), lost_of, (300, 3000))
for heading in ("lost_seq", "Missing packets", "droppedSeq"):
    for name, numbers in (("one outage", range(1000, 1300)), ("single losses", sorted(lost))):
        table = write("t.csv", [heading, *map(str, numbers)])
        judge(f"{heading}, {name}", fit(table, "received-seq"), lost_of, None)
sum_up()
