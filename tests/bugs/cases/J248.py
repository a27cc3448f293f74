"""A piece of a walk in which the chosen receiver wrote nothing is an outage."""

from bugs.harness.case import write
from bugs.harness.tables import fit, judge, lost_of, sum_up

pieces = [
    write(f"w{piece}.csv", ["seq,ue", *(f"{100 * piece + at},{ue}" for at in range(100))])
    for piece, ue in enumerate("aba")
]
options = "--column=seq", "--joined", "--sent=100"
walk = fit(pieces, "received-seq", *options, "--where=ue=a")
judge("one piece without it", walk, lost_of, (100, 300), may_refuse=False)
judge("no piece with it", fit(pieces, "received-seq", *options, "--where=ue=c"), lost_of, None)
sum_up()
