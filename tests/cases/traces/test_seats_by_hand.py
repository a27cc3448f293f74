"""Tables of seats."""

from cases.harness.case import CONTROL, write
from cases.harness.tables import GROUP, ask, judge, sum_up
from cases.marks import case

SCENARIO = (
    'carrier = { standard = "lte-broadcast", mhz = 10, mcs = [2, 4, 9, 14] }\n'
    f"[video]\nlayer_kbps = [300]\n{GROUP}"
    'sinr_db = { file = "seats.csv", column = "SINR" }\nfading = false\n'
)


def plan(lines):
    write("seats.csv", lines)
    return ask("plan", write("s.toml", SCENARIO))


@case("V193")
def test_a_unit_in_a_title_or_a_column_is_heeded():
    seats = [10.9 + at / 10 for at in range(60)]
    right = plan(["SINR", *seats])["min_budget"]
    unit = "dB" if CONTROL else "linear"
    rows = [f"{at},{db if CONTROL else 10 ** (db / 10):.2f}" for at, db in enumerate(seats)]
    for name, lines in {
        "comment": [f"# SINR unit: {unit}", "seat,SINR", *rows],
        "title": [f"SINR ({unit}) of the north stand", "seat,SINR", *rows],
        "column": ["seat,SINR,unit", *(f"{row},{unit}" for row in rows)],
    }.items():
        judge(name, plan(lines), lambda found: found["min_budget"], right, not CONTROL)
    sum_up()


@case("V194")
def test_ditto_marks_swallow_no_seat():
    """A table that was typed by hand has " for the block above."""
    seats = {"North": [21, 19, 17], "East": [18, 4, 16], "South": [20, 5, 22]}
    rows = [(block, db, at > 0) for block, dbs in seats.items() for at, db in enumerate(dbs)]
    right = plan(["SINR", *(db for _, db, _ in rows)])["min_budget"]
    lines = [('"' if same and not CONTROL else block) + f",{db}" for block, db, same in rows]
    answer = plan(["block,SINR", *lines])
    judge("slots", answer, lambda found: found["min_budget"], right, not CONTROL)
    sum_up()


def judge_east_20(*tables, written_out='"East 20" 1.5 -'):
    """The second seat has 1.5 dB, and an empty cell. The control writes that row out."""
    right = plan(["SINR", 21.5, 1.5])["min_budget"]
    for lines in tables:
        answer = plan([*lines[:2], written_out] if CONTROL else lines)
        judge(str(lines), answer, lambda found: found["min_budget"], right, not CONTROL)
    sum_up()


@case("V320")
def test_a_name_with_a_blank_hides_no_empty_cell():
    judge_east_20(["seat     SINR  CQI", "North    21.5  14", "East 20  1.5"])


@case("V400")
def test_an_empty_cell_before_the_reading_shifts_no_column():
    judge_east_20(
        [
            "seat   row  SINR  CQI  note",
            "North  3    21.5  14   seated",
            "East        1.5   20   standing area",
        ],
        written_out='East   -    1.5   20   "standing area"',
    )


@case("V401")
def test_a_cell_of_a_number_and_a_unit_hides_no_empty_cell():
    judge_east_20(
        ["band     row  SINR  note", "n78      3    21.5  wet", "700 MHz  20   1.5"],
        written_out='"700 MHz" 20  1.5   -',
    )


@case("V365")
def test_a_name_with_a_blank_hides_no_empty_cell_that_left_no_mark():
    judge_east_20(
        ["seat SINR CQI", "North 21.5 14", "East 20 1.5"],
        ["seat SINR CQI", "North 21.5 14", "East 20 1.5 "],
        ["seat SINR note", "North 21.5 wet", "East 20 1.5"],
    )
