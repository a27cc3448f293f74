"""Three counts of a row must agree."""

from cases.harness.case import CONTROL, write
from cases.harness.tables import fit, judge, lost_of, sum_up
from cases.marks import case


@case("V45")
def test_a_loss_in_whole_percents_is_no_count():
    """`sent` and `received` show that `loss` is in percent, so it must not count packets."""
    percents = [10 + row * 7 % 11 for row in range(300)]
    rows = (f"1000,{1000 - 10 * each},{each * (10 if CONTROL else 1)}" for each in percents)
    file = write("walk.csv", ["sent,received,loss", *rows])
    right = 10 * sum(percents), 300_000
    for options in [], ["--column=sent=sent,lost=loss"]:
        judge(f"{options}", fit(file, "counts", *options), lost_of, right)
    sum_up()
