"""A logger that writes nothing in an outage of 5 s."""

from cases.harness.case import CONTROL, write
from cases.harness.tables import fit, judge, lost_of, one_in_ten, sum_up
from cases.marks import case

PACKETS, OUTAGE = 4000, range(2100, 2350)


@case("V192")
def test_a_counter_that_steps_by_more_than_one_and_comes_round_shows_an_outage():
    """A packet every 20 ms, by LTE's frame number or by its count of subframes."""
    lost = one_in_ten(PACKETS) | set(OUTAGE)
    for name, step, turn in (("sfn", 2, 1024), ("tti", 20, 10240)):
        turn = 10**9 if CONTROL else turn
        rows = (
            f"{at * step % turn},{int(at in lost)}" for at in range(PACKETS) if at not in OUTAGE
        )
        answer = fit(write("walk.csv", [f"{name},lost", *rows]), "1-is-lost", "--column=lost")
        judge(name, answer, lost_of, (len(lost), PACKETS))
    sum_up()
