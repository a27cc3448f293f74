"""Tables of seats are read exactly, or refused."""

import csv
import json

from cases.harness.case import CONTROL, TMP, write
from cases.harness.tables import GROUP, ask, judge, sum_up
from cases.marks import case

CELL = """carrier = { standard = "lte-broadcast", mhz = 10, subframes = 6, mcs = [0] }
spread_ms = 0
[video]
layer_kbps = [30]
"""


def check(name, lines, column, right, may_refuse=not CONTROL):
    write("seats.csv", lines)
    source = f'sinr_db = {{ file = "seats.csv", column = {json.dumps(column)} }}'
    scenario = write("s.toml", f"{CELL}{GROUP}fading = false\n{source}\n")
    answer = ask("plan", scenario, "--seats", TMP / "read.csv")
    judge(name, answer, seats_read, sorted(right), may_refuse)


def seats_read(_):
    rows = csv.DictReader((TMP / "read.csv").read_text().splitlines())
    return sorted(float(row["sinr_db"]) for row in rows)


@case("V50")
def test_a_marked_row_is_read_or_refused():
    """The worst seat has 3 dB."""
    mark = "A" if CONTROL else "#"
    good, right = range(1, 6), [3] + [20] * 5
    rows = [f"A{seat},20,clear" for seat in good]
    check("no remark", ["Seat,SINR,Note", *rows, f"{mark}6,3"], "SINR", right)
    rows = [f"A{seat},{seat},20" for seat in good]
    check("a lettered row", ["Seat,Row,SINR", *rows, f"{mark}6,AA,3"], "SINR", right)
    check("too narrow", ["SINR", "3" if CONTROL else "#####", *["20"] * 5], "SINR", right)
    later = ["# Seat SINR RSRQ", "6 3 -9"] if CONTROL else ["# Seat CQI SINR", "6 15 3"]
    rows = [f"{seat} 20 -9" for seat in good]
    check("joined", ["# Seat SINR RSRQ", *rows, *later], "SINR", right)
    sum_up()


@case("V51")
def test_a_number_that_moved_to_the_first_column_is_noticed():
    """A logger writes no cells for what it could not measure."""
    indoors = ",,3" if CONTROL else "3"
    check("no position", ["Lat,Lon,SINR", *["51.1,8.2,20"] * 5, indoors], "SINR", [3] + [20] * 5)
    unmeasured = ",15,-9" if CONTROL else "15,-9"
    check("no SINR", ["SINR,CQI,RSRQ", *["20,15,-9"] * 5, unmeasured], "SINR", [20] * 5)
    sum_up()


@case("V52")
def test_a_heading_in_db_is_no_seat():
    """Each column has the SINR at one setting of the tower's power."""
    headings = "Seat,low,high" if CONTROL else "Seat,0dB,3dB"
    check("by number", [headings, *(f"A{seat},20,23" for seat in range(6))], 2, [20] * 6)
    sum_up()


@case("V55")
def test_labels_and_gaps_do_not_settle_the_separator():
    """Each seat that was measured has 3.8 dB."""
    mark, within = (".", "/") if CONTROL else (",", ",")
    check("labels", [f"A{seat} 3{mark}8" for seat in range(6)], 2, [3.8] * 6)
    check("gaps", [f"1{within}8{within}10;{cell}" for cell in ["3.8", "NaN"] * 3], 2, [3.8] * 3)
    check("in dB", [f"A{seat} 51.1{within}8.1 3{mark}8dB" for seat in range(6)], 3, [3.8] * 6)
    sum_up()


@case("T945")
def test_other_units_are_no_db():
    for heading in "SINR (linear)", "SINR (0.5 dB)", "sinr_x10":
        check(heading, [f"Seat,{heading}", "1,20", "2,30"], heading, [])
    check("a row of units", ["Seat,SINR", "[-],[linear]", "1,20", "2,30"], "SINR", [])
    for heading in "SINR (dB)", "SINR 2x2", "SINR at 0.5 dB":
        check(heading, [f"Seat,{heading}", "1,20", "2,30"], heading, [20, 30], may_refuse=False)
    sum_up()


@case("T948")
def test_a_first_row_that_may_be_a_heading_is_settled_by_its_name():
    seats = [15.5, 16.5, 17.5]
    check("a true minus", ["\u22120.5", *seats], 1, [-0.5, *seats], may_refuse=False)
    check("a data frame", [0, *seats], 1, seats)
    check("named", [0, *seats], "0", seats, may_refuse=False)
    check("named in dB", ["0dB", *seats], "0dB", seats, may_refuse=False)
    check("whole numbers", [0, 15, 16], 1, [0, 15, 16], may_refuse=False)
    sum_up()


@case("T812")
def test_a_summary_is_no_seat_wherever_its_label_is():
    seats = [15 + seat % 10 for seat in range(40)]
    for heading, row, summary in (
        ("Block,Row,SINR", "1,{0},{1}", [",Average,19.5", ",StDev,2.9"]),
        ("Block,SINR", "North,{1}", ["Mean SINR,19.5", "Standard deviation,2.9"]),
        ("SINR,Seat", "{1},A{0}", ["2.91,Streuung"]),
    ):
        rows = [row.format(*seat) for seat in enumerate(seats)]
        check(heading, [heading, *rows, *summary], "SINR", seats)
    sum_up()


@case("T813")
def test_what_the_manual_allows_is_read():
    seats = [15.5 + seat for seat in range(8)]
    rows = [f"A{seat},{sinr}" for seat, sinr in enumerate(seats)]
    for name, lines, right in (
        ("dB", ["Seat,SINR", *(f"{row} dB" for row in rows)], seats),
        ("joined", 2 * ["Seat,SINR", ",dB", *rows], 2 * seats),
        ("a name", ["Seat,SINR", *rows, "Press box,9.5"], [*seats, 9.5]),
    ):
        check(name, lines, "SINR", right, may_refuse=False)
    sum_up()


@case("V56")
def test_other_statistics_are_no_seats():
    seats = [15 + seat % 10 for seat in range(40)]
    rows = [f"{seat},{sinr}" for seat, sinr in enumerate(seats, 1)]
    for summary in "Standard error,0.46", "Mean deviation,2.5", "IQR,5", "Range,9":
        check(summary, ["Seat,SINR", *rows, *([] if CONTROL else [summary])], "SINR", seats)
    sum_up()


@case("V58")
def test_a_remark_a_block_or_a_setting_refuses_no_seats():
    seats = [15 + seat % 5 for seat in range(30)]
    rows = [f"A{seat},{sinr}" for seat, sinr in enumerate(seats)]
    last = "A30,15," + ("" if CONTROL else "pillar")
    lines = ["Seat,SINR,Note", *(f"{row}," for row in rows), last]
    check("a remark", lines, "SINR", [*seats, 15], may_refuse=False)
    last = f"{102 if CONTROL else 'VIP'},A1,19"
    lines = ["Block,Seat,SINR", *(f"101,{row}" for row in rows), last]
    check("a block", lines, "SINR", [*seats, 19], may_refuse=False)
    for heading in "SINR dB (50% load)", "SINR (dB) beam index 0":
        name = "SINR dB" if CONTROL else heading
        check(heading, [f"Seat,{name}", *rows], name, seats, may_refuse=False)
    sum_up()


@case("V243")
def test_other_quantities_of_a_long_table_are_no_seats():
    seats = [3, 20, 21, 22, 23]
    own = [f"A{seat},SINR,{db}" for seat, db in enumerate(seats)]
    others = [f"A{seat},CQI,15" for seat in range(len(seats))]
    check("the SINR alone", ["seat,metric,value", *own], "value", seats, may_refuse=False)
    check("with the CQI", ["seat,metric,value", *sorted(own + others)], "value", seats)
    sum_up()


@case("Q814")
def test_headings_that_all_name_one_cell_need_no_key():
    seats = [10 + seat % 7 for seat in range(100)]
    rows = [f"{sinr},{-80 - seat % 23},{seat % 9}" for seat, sinr in enumerate(seats)]
    check(
        "one cell", ["SINR (PCell),RSRP (PCell),MCS (PCell)", *rows], "SINR (PCell)", seats, False
    )
    check("several", ["SINR (PCell),RSRP (PCell),PCI (PCell)", *rows], "SINR (PCell)", [], True)
    write("seats.csv", ["SINR (PCell),Band (PCell),PCI (PCell)", *rows])
    cure = ask("plan", TMP / "s.toml")["error"].rpartition("pool them with ")[2].rstrip(".\n")
    scenario = (TMP / "s.toml").read_text().replace('(PCell)" }', f'(PCell)", {cure} }}')
    pooled = ask("plan", write("s.toml", scenario), "--seats", TMP / "read.csv")
    judge("all doubts at once", pooled, seats_read, sorted(seats), False)
    sum_up()
