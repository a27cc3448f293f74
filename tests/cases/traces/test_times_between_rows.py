"""A logger that writes nothing in an outage of 5 s."""

from cases.harness.case import CONTROL, write
from cases.harness.tables import fit, judge, lost_of, one_in_ten, sum_up
from cases.marks import case

PACKETS, OUTAGE = 4000, range(2100, 2350)


@case("V198")
def test_times_since_the_row_before_show_an_outage():
    """As tshark's frame.time_delta. The control has the same times from the walk's start."""
    lost = one_in_ten(PACKETS) | set(OUTAGE)
    name = "frame.time_relative" if CONTROL else "frame.time_delta"
    logged = [at for at in range(PACKETS) if at not in OUTAGE]
    rows = (
        f"{0.02 * (at if CONTROL else at - before):.6f},{int(at in lost)}"
        for before, at in zip([0, *logged], logged)
    )
    answer = fit(write("walk.csv", [f"{name},lost", *rows]), "1-is-lost", "--column=lost")
    judge(name, answer, lost_of, (len(lost), PACKETS))
    answer = fit("walk.csv", "1-is-lost", "--column=lost", f"--skips={name}")
    judge("with the key", answer, lost_of, (len(lost), PACKETS), may_refuse=False)
    sum_up()
