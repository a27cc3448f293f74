"""An outage must not hide whole turns of a narrow counter."""

from bugs.harness.case import write
from bugs.harness.tables import fit, judge, record, sum_up

walk = write("t.txt", (packet % 256 for packet in range(30000) if not 10000 <= packet < 10300))


def longest(answer):
    return answer["trace"]["longest_outage_ms"]


alone = fit(walk, "received-seq", "--wrap-bits", 8)
judge("300 in a row, at 8 bits", alone, longest, 6000)
record("a refusal names the key", alone["status"] == 0 or "`sent`" in alone["error"], "sent")
answer = fit(walk, "received-seq", "--wrap-bits", 8, "--sent", 30000)
judge("with the key that the refusal offers", answer, longest, 6000, may_refuse=False)
sum_up()
