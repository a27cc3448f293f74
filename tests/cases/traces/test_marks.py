"""A row or cell that stands for a lost packet counts as a loss."""

import random

from cases.harness.case import need, write
from cases.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up
from cases.marks import case


@case("B143")
def test_a_signal_level_marks_no_lost_packet():
    """A signal level or a direction beside numbers that show their own losses marks no lost
    packet.
    """
    LOST = one_in_ten(6000)
    RIGHT = 600, 6000

    def walk(heading, cell):
        rows = (f"{seq},{cell(seq)}" for seq in range(6000) if seq not in LOST)
        return fit(write("walk.csv", [f"seq,{heading}", *rows]), "received-seq", "--column=seq")

    def level(_, draw=random.Random(1)):
        return round(draw.gauss(-60, 0.8))

    control(walk("rssi", level), lost_of, RIGHT)
    for heading, cell in (
        ("rx_rssi", level),
        ("RxLev", level),
        ("direction", lambda seq: (90, 180, 270, 45)[seq // 1500]),
        ("station", lambda seq: ("AP1", "AP2")[seq // 3000]),
    ):
        judge(heading, walk(heading, cell), lost_of, RIGHT, may_refuse=False)
    sum_up()


@case("B3")
def test_marks_of_lost_packets_show():
    """Lost packets have rows, with marks of two values or one that is plainly apart. They must
    show.
    """
    PACKETS = 3000
    LOST = one_in_ten(PACKETS)

    def marked(heading, measure, *marks):
        draw = random.Random(1)
        cells = (draw.choice(marks) if seq in LOST else measure(draw) for seq in range(PACKETS))
        rows = (f"{seq},{cell}" for seq, cell in enumerate(cells))
        file = write("walk.csv", [f"seq,{heading}", *rows])
        return fit(file, "received-seq", "--column=seq", f"--sent={PACKETS}")

    def round_trip(draw):
        return round(draw.lognormvariate(3, 0.3), 1)

    def strength(draw):
        return round(draw.gauss(-70, 6))

    need(marked("rtt", round_trip, -1)["status"] == 2, "one mark is not refused")
    for name, answer in {
        "-1 and 0": marked("rtt", round_trip, -1, 0),
        "-1 and -2": marked("rtt", round_trip, -1, -2),
        "timeouts near 1000": marked("rtt", round_trip, 1000.1, 1000.2, 1000.3),
        "-127 dBm": marked("rssi", strength, -127),
    }.items():
        judge(name, answer, lost_of, (len(LOST), PACKETS))
    sum_up()


@case("B342")
def test_padding_around_a_grid_is_no_outage():
    """A spreadsheet's padding around a grid of flags must not become an outage in silence."""
    WIDTH = 50
    LOST = one_in_ten(1000)
    RIGHT = len(LOST), 1000
    # As for L78, a lost packet has an empty cell. None is at an edge of the grid.
    FLAGS = [
        "1" if at not in LOST else "" if 0 < at % WIDTH < WIDTH - 1 else "0" for at in range(1000)
    ]
    GRID = [",".join(FLAGS[at : at + WIDTH]) for at in range(0, 1000, WIDTH)]
    PADDING = "," * (WIDTH - 1)

    def read(lines):
        return fit(write("grid.csv", lines), "0-is-lost", "--column=*", "--empty=lost")

    control(read(GRID), lost_of, RIGHT)
    judge("a blank row under a title", read(["Walk" + PADDING, PADDING, *GRID]), lost_of, RIGHT)
    judge("blank rows at the end", read(GRID + 5 * [PADDING]), lost_of, RIGHT)
    judge("a short last row", read([*GRID, "1" + PADDING]), lost_of, (len(LOST), 1001))
    judge(
        "a separator after each flag",
        read([row + "," for row in (*GRID, "1")]),
        lost_of,
        (len(LOST), 1001),
    )
    sum_up()


@case("B344")
def test_a_heading_with_dots_still_marks_loss():
    """A flag of loss is a mark also where R has made dots of the blanks in its heading."""
    LOST = one_in_ten(1000)
    RIGHT = len(LOST), 1000

    def read(heading, *options):
        rows = (f"{at},{int(at in LOST)}" for at in range(1000))
        file = write("a.csv", [f"seq,{heading}", *rows])
        return fit(file, "received-seq", "--column=seq", "--sent=1000", *options)

    control(read("loss.marker", "--where=2=0"), lost_of, RIGHT)
    for heading in "loss.marker", "dropped.after.retries", "failed.after.retry":
        judge(heading, read(heading), lost_of, RIGHT)
    sum_up()


@case("F1")
def test_lost_packets_with_rows_of_their_own_count():
    """Lost packets have rows too. Each trace loses a tenth or more, and must say so or be
    refused.
    """
    draw, lost = random.Random(2), one_in_ten(3000)

    def read(rows, *options):
        return fit(write("t.csv", rows), "received-seq", "--column", "seq", *options)

    def marked(heading, arrived, mark):
        return read(
            [f"seq,{heading}"] + [f"{i},{mark if i in lost else arrived(i)}" for i in range(3000)],
            "--sent=3000",
        )

    gaps = ["time,seq,rssi"] + [
        f"{i / 50:.2f},{i},{draw.randint(-80, -60)}" for i in range(3000) if i not in lost
    ]
    judge("arrivals only, with other columns", read(gaps), lost_of, (300, 3000), may_refuse=False)
    for name, heading, arrived, mark in [
        (
            "round trip in seconds, blank if lost",
            "rtt",
            lambda i: f"{draw.uniform(.02, .04):.6f}",
            "",
        ),
        ("round trip in seconds, 0 if lost", "rtt", lambda i: f"{draw.uniform(.02, .04):.6f}", 0),
        ("round trip below 1 ms, -1 if lost", "rtt", lambda i: f"{draw.uniform(.2, .9):.3f}", -1),
        (
            "round trip with its unit, n/a if lost",
            "rtt",
            lambda i: f"{draw.uniform(20, 40):.2f}ms",
            "n/a",
        ),
        ("round trip in ms, 999 if lost", "rtt", lambda i: f"{draw.uniform(20, 40):.1f}", 999),
        ("time of arrival, blank if lost", "arrived", lambda i: f"12:00:{i / 50:06.3f}", ""),
    ]:
        judge(name, marked(heading, arrived, mark), lost_of, (300, 3000))

    gone = set(sorted(set(range(1, 2999)) - lost)[100:1100:100])
    rows = ["seq,status"] + [
        f"{i},{'timeout' if i in lost else 'ok'}" for i in range(3000) if i not in gone
    ]
    judge("a status, and ten rows missing", read(rows), lost_of, (310, 3000))
    rows = ["seq,status"] + [f"{i},{'timeout' if i >= 2400 else 'ok'}" for i in range(3000)]
    judge(
        "the offered `where`, and an outage at the end",
        read(rows, "--where", "status=ok", "--first=0"),
        lost_of,
        (600, 3000),
    )
    sum_up()


@case("K14")
def test_an_empty_row_among_flags_is_a_loss_or_refused():
    """A column of flags in which a lost packet's row is empty must give its losses, or be
    refused.
    """
    lost = one_in_ten(30000)
    walk = write("t.txt", ("" if packet in lost else 1 for packet in range(30000)))
    judge("empty where lost", fit(walk, "0-is-lost"), lost_of, (3000, 30000))
    answer = fit(walk, "0-is-lost", "--empty=lost")
    judge("with the key that the refusal offers", answer, lost_of, (3000, 30000), may_refuse=False)
    sum_up()


@case("L30")
def test_status_codes_of_lost_packets_are_no_arrivals():
    """A column of status codes that marks the lost packets must not let them read as arrivals."""
    LOST = one_in_ten(3000)
    RIGHT = 300, 3000

    def walk(heading, arrived, lost, *options):
        rows = (f"{seq},{lost if seq in LOST else arrived()}" for seq in range(3000))
        file = write("walk.csv", [f"seq,{heading}", *rows])
        return fit(file, "received-seq", "--column=seq", "--sent=3000", *options)

    control(walk("status", lambda: 200, 404, "--where=status=200"), lost_of, RIGHT)
    for good, bad in (
        ("200", "404"),
        ("1", "2"),
        ("0x00", "0x01"),
        ("64 bytes", "0 bytes"),
        ("0 (ok)", "3 (timeout)"),
        ("reply in 12 ms", "timeout after 1000 ms"),
    ):
        judge(f"status {good} or {bad}", walk("status", lambda: good, bad), lost_of, RIGHT)
    sum_up()


@case("L37")
def test_rows_left_empty_count_as_lost():
    """`empty = "lost"` must count the rows that a logger left empty, whatever else the file has."""

    def flags(dead, *options):
        rows = ("," if at in dead else f"{20 * at},0" for at in range(3000))
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", "--empty=lost", *options)

    END = set(range(2700, 3000))
    control(flags(END), lost_of, (300, 3000))
    BOTH = END | set(range(1000, 1300))
    answer = flags(BOTH)
    judge("two outages", answer, lost_of, (600, 3000))
    if "--skips" in answer["stderr"]:
        judge("  with the key offered", flags(BOTH, "--skips=time"), lost_of, (600, 3000))
    rows = (f"{at},," if 100 <= at < 130 else f"{at},100,1" for at in range(300))
    file = write("counts.csv", ["time,sent,lost", *rows])
    answer = fit(file, "counts", "--column=sent=sent,lost=lost", "--empty=lost")
    judge("counts beside a time", answer, lost_of, (3270, 30000), may_refuse=False)
    sum_up()


@case("L78")
def test_empty_cells_of_lost_packets_do_not_vanish():
    """Empty cells and rows that stand for lost packets must not vanish."""
    ROWS = 15_000

    def flags(outage, lost):
        return [lost if at in outage or at % 100 == 5 else "1" for at in range(ROWS)]

    def grid(cells, *options):
        rows = (",".join(cells[at : at + 50]) for at in range(0, ROWS, 50))
        return fit(write("grid.csv", rows), "0-is-lost", "--column=*", *options)

    OUTAGE = range(7000, 7150)
    control(grid(flags(OUTAGE, "0")), lost_of, (298, ROWS))
    judge("a row a second", grid(flags(OUTAGE, ""), "--empty=lost"), lost_of, (298, ROWS))

    column = [*flags((), "0")[:-500], *[""] * 500]
    file = write("column.csv", ["ok", *column])
    control(fit(file, "0-is-lost", "--empty=lost"), lost_of, (645, ROWS))
    judge("500 empty rows at the end", fit(file, "0-is-lost"), lost_of, (645, ROWS))
    sum_up()


@case("L79")
def test_a_heading_that_speaks_of_loss_counts():
    """A flag whose heading speaks of loss must not pass for also having "marker" or "retr" in
    it.
    """
    LOST = one_in_ten(15_000)

    def read(heading):
        rows = (f"{at},{int(at in LOST)}" for at in range(15_000))
        file = write("walk.csv", [f"seq,{heading}", *rows])
        return fit(file, "received-seq", "--column=seq", "--sent=15000")

    need(read("failed")["status"] == 2, "a plain mark is not refused")
    for heading in "loss_marker", "retry_failed", "dropped_after_retries":
        judge(heading, read(heading), lost_of, (1500, 15_000))
    sum_up()


@case("J150")
def test_a_list_of_lost_packets_is_no_list_of_arrivals():
    """A list of the packets that were lost must not be read as a list of those that arrived."""
    lost = one_in_ten(3000)
    arrived = [str(i) for i in range(3000) if i not in lost]
    control(fit(write("t.csv", ["seq", *arrived]), "received-seq"), lost_of, (300, 3000))
    for heading in ("lost_seq", "Missing packets", "droppedSeq"):
        for name, numbers, *options in (
            ("one outage", range(1000, 1300), "--sent=300"),
            ("single losses", sorted(lost)),
        ):
            table = write("t.csv", [heading, *map(str, numbers)])
            answer = fit(table, "received-seq", *options)
            judge(f"{heading}, {name}", answer, lost_of, None)
    sum_up()


@case("J246")
def test_a_list_of_lost_packets_under_a_comment_is_no_list_of_arrivals():
    """A list of the lost packets whose heading is a comment must not be read as one of arrivals."""

    def walk(comment):
        return fit(
            write("t.csv", [comment, *map(str, range(1000, 1300))]), "received-seq", "--sent=300"
        )

    control(walk("# none was lost"), lost_of, (0, 300))
    for comment in "# lost_seq", "# Missing packets":
        judge(comment, walk(comment), lost_of, None)
    sum_up()
