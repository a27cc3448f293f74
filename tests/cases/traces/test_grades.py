"""A first column of grades."""

from cases.harness.case import CONTROL, conclude, write
from cases.harness.tables import fit, lost_of, one_in_ten
from cases.marks import case


@case("V262")
def test_an_average_signal_is_no_summary():
    grades, lost = ("good", "fair" if CONTROL else "average", "poor"), one_in_ten(3000)
    rows = (f"{grades[at // 1000]},{int(at in lost)}" for at in range(3000))
    answer = fit(write("walk.csv", ["signal,lost", *rows]), "1-is-lost", "--column=lost")
    conclude(answer["status"] == 0 and lost_of(answer) == (300, 3000), answer["stderr"])
