"""An outage of nearly a counter's turn must not vanish at a join, where a time shows it."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

PIECE = 4000


def walk(length, *options):
    outage = range(5000, 5000 + length)
    files = []
    for first in range(0, 3 * PIECE, PIECE):
        kept = (at for at in range(first, first + PIECE) if at not in outage)
        rows = (f"{at / 100:.2f},{(at + 700) % 4096}" for at in kept)
        files.append(write(f"walk{first}.csv", ["time,seq", *rows]))
    keys = "--column=seq", "--joined", "--wrap-bits=12"
    return fit(files, "received-seq", *keys, *options, interval=10), lost_of, (length, 3 * PIECE)


control(*walk(4200, "--skips=time"))
judge("40.5 s", *walk(4050))
judge("40.5 s, with skips", *walk(4050, "--skips=time"))
sum_up()
