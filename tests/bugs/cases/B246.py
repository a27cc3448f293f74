"""An outage across a join must stay whole where a narrow counter begins just above 0."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up

SENT = 6000
OUTAGE = range(5955, 6655)


def walk(first, bits):
    pieces = (range(piece * SENT, (piece + 1) * SENT) for piece in range(3))
    files = [
        write(
            f"walk{number}.txt", [str((first + at) % 2**bits) for at in piece if at not in OUTAGE]
        )
        for number, piece in enumerate(pieces)
    ]
    return fit(files, "received-seq", "--joined", f"--sent={SENT}", f"--wrap-bits={bits}")


def outage_ms(answer):
    return round(answer["trace"]["longest_outage_ms"])


control(walk(100, 8), outage_ms, 14_000)
for first, bits in (1, 8), (20, 8), (1, 9):
    judge(f"{bits} bits from {first}", walk(first, bits), outage_ms, 14_000)
sum_up()
