"""Files whose clock has a unit of its own, and began long before them."""

import random

from cases.harness.case import write
from cases.harness.tables import fit, record, sum_up
from cases.marks import case


@case("N307")
def test_pieces_of_a_walk_are_no_spots_whenever_their_clock_began() -> None:
    draw = random.Random(1)

    def piece(name: str, start: int) -> str:
        ticks = (start + 900 * row + draw.randrange(40) for row in range(3000))
        rows = (f"{tick},{int(draw.random() < 0.02)}" for tick in ticks)
        return str(write(name, ["time_ticks,lost", *rows]))

    for start in 0, 9 * 10**11, 153 * 10**12:
        for seconds, are_pieces in (5, True), (600, False):
            files = [piece("a.csv", start), piece("b.csv", start + 90_000 * (30 + seconds))]
            answer = fit(files, "1-is-lost", "--column=lost", interval=10)
            is_right = "joined" in answer.get("error", "") if are_pieces else "spots" in answer
            record(f"{seconds} s apart from {start}", is_right, answer.get("error", "two spots"))
    sum_up()
