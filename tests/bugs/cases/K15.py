"""A sender that starts again a little ahead has lost nothing."""

from bugs.harness.case import write
from bugs.harness.tables import fit, judge, lost_of, sum_up

before, after = range(15000), range(17000, 32000)
walk = write("t.txt", [*before, *after])
judge("the numbers alone", fit(walk, "received-seq"), lost_of, (0, 30000))
judge("with `sent`", fit(walk, "received-seq", "--sent", 30000), lost_of, (0, 30000))
pieces = [write("a.txt", before), write("b.txt", after)]
answer = fit(pieces, "received-seq", "--joined", "--restarts")
judge("split there", answer, lost_of, (0, 30000), may_refuse=False)
sum_up()
