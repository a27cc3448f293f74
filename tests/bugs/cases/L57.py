"""An outage across a join counts in full, wherever the sequence numbers start."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up

PIECE = 10_000
OUTAGE = range(7000, 11_000)
RIGHT = 40_000


def walk(start):
    """Three pieces of 100 s, as `tshark -b duration:100` writes them."""
    files = [
        write(
            f"walk{first}.txt",
            [start + at for at in range(first, first + PIECE) if at not in OUTAGE],
        )
        for first in range(0, 3 * PIECE, PIECE)
    ]
    return fit(files, "received-seq", "--joined", f"--sent={PIECE}", interval=10)


def longest_ms(answer):
    return round(answer["trace"]["longest_outage_ms"])


control(walk(20_000), longest_ms, RIGHT)
for start in 500, 2000:
    judge(f"from {start}", walk(start), longest_ms, RIGHT)
sum_up()
