"""A walk that begins in a short outage must not get a copy of that outage at each join."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

SENT = 6000


def walk(outage):
    """Four pieces, which lose nothing but these packets."""
    pieces = (range(piece * SENT, (piece + 1) * SENT) for piece in range(4))
    files = [
        write(f"walk{number}.txt", [str(40_000 + at) for at in piece if at not in outage])
        for number, piece in enumerate(pieces)
    ]
    answer = fit(files, "received-seq", "--joined", f"--sent={SENT}")
    return answer, lost_of, (len(outage), 4 * SENT)


control(*walk(range(1000, 1090)))
for length in 5, 90:
    judge(f"the first {length} lost", *walk(range(length)))
sum_up()
