"""Seats from the log of a walk or a drive, as tools and people write them."""

import csv
import random
from collections.abc import Iterable

from cases.harness.case import TMP, write
from cases.harness.tables import GROUP, ask, record, sum_up
from cases.marks import case

CELL = """carrier = { standard = "lte-broadcast", mhz = 10, subframes = 6, mcs = [0] }
spread_ms = 0
video.layer_kbps = [30]
"""
_draw = random.Random(1)
SINR = [round(_draw.uniform(5, 25), 1) for _ in range(120)]
DEAD = -80.0


def seats(lines: Iterable[str], keys: str = "", column: str = '"SINR"') -> list[float] | str:
    """The seats that are read, or the refusal."""
    write("seats.csv", lines)
    source = f'sinr_db = {{ file = "seats.csv", column = {column}{keys and ", "}{keys} }}'
    scenario = write("s.toml", f"{CELL}{GROUP}fading = false\ncoverage = 0.5\n{source}\n")
    answer = ask("plan", scenario, "--seats", TMP / "read.csv")
    if answer["status"] == 2:
        return str(answer["error"])
    rows = csv.DictReader((TMP / "read.csv").read_text().splitlines())
    return sorted(float(row["sinr_db"]) for row in rows)


def reads(name: str, got: list[float] | str, right: Iterable[float]) -> None:
    record(name, got == sorted(right), str(got)[:200])


def refuses(name: str, got: list[float] | str, words: str) -> None:
    record(name, isinstance(got, str) and words in got, str(got)[:200])


def clock(second: int) -> str:
    return f"09:{second // 60:02}:{second % 60:02}"


@case("Y2")
def test_places_without_service_are_seats() -> None:
    served = [db for at, db in enumerate(SINR) if at % 5]

    def walk(heading: str, up: str, down: str, none: str) -> list[str]:
        rows = (f"{up};{db}" if at % 5 else f"{down};{none}" for at, db in enumerate(SINR))
        return [f"Time;{heading};SINR", *(f"{clock(at)};{row}" for at, row in enumerate(rows))]

    for form in (
        ("State", "CONNECTED", "NO SERVICE", ""),
        ("Zustand", "verbunden", "kein Netz", "-"),
        ("状态", "已连接", "无服务", "N/A"),
        ("Tech", "LTE", "GSM", "NaN"),
        ("ServiceState", "0", "1", "null"),
        ("RSRP", "-95", "", ""),
        ("RSRP", "-95", "-140", ""),
        ("État", "connecté", "aucun service", "0"),
        ("State", "IN_SERVICE", "OUT_OF_SERVICE", "14.5"),
    ):
        refuses(str(form), seats(walk(*form)), 'empty = "lost"')
        reads("  lost", seats(walk(*form), 'empty = "lost"'), served + [DEAD] * 24)
    lines = walk("Operator", "Alpha", "", "")
    reads("not measured", seats(lines, 'empty = "nothing"'), served)
    picked = 'where = { Operator = "Alpha" }'
    refuses("left out", seats(lines, picked), 'empty = "lost"')
    reads("  lost", seats(lines, f'{picked}, empty = "lost"'), served + [DEAD] * 24)
    reads("a low number", seats(walk("State", "UP", "NO SERVICE", "-30")), served + [-30] * 24)
    reads("odd gaps", seats(walk("State", "UP", "UP", "")), served)

    rows = [f"{clock(at)},{'' if 40 <= at < 70 else db}" for at, db in enumerate(SINR)]
    refuses("a tunnel", seats(["Time,SINR", *rows]), 'empty = "lost"')
    unwritten = seats(["Time,SINR", *rows[:40], *rows[70:]], 'skips = "Time"')
    reads("no rows", unwritten, SINR[:40] + SINR[70:] + [DEAD] * 30)
    sum_up()


@case("Z501")
def test_a_seat_with_no_satellite_in_sight_keeps_its_sinr() -> None:
    def walk(heading: str) -> list[str]:
        rows = (f"{'good' if at % 5 else 'no signal'},{db}" for at, db in enumerate(SINR))
        return [f"{heading},SINR", *rows]

    for heading in "GPS", "GNSS status", "Location":
        reads(heading, seats(walk(heading)), SINR)
    refuses("another radio", seats(walk("Pager")), 'where = { 1 = "!none" }')
    reads("  as offered", seats(walk("Pager"), 'where = { 1 = "!none" }'), SINR)
    sum_up()


@case("Z503")
def test_harmless_headings_are_not_refused() -> None:
    for other, cells, heading in (
        ("Note", "xx", "SINR (dB) - 800 MHz"),
        ("Note", "xx", "SINR (dB, -20 to 30)"),
        ("Note", "xx", "SINR [dB] (-23..40), 2.6 GHz"),
        ("Ticket band", "AB", "SINR"),
        ("Location provider", ("network", "gps"), "SINR"),
        ("Price band", "AB", "SINR"),
        ("Neighbour PCI", ("101", "102"), "SINR"),
        ("PCI", ("101", "101.0"), "SINR"),
    ):
        rows = (f"{cells[at % 9 > 0]},{db}" for at, db in enumerate(SINR))
        got = seats([f'{other},"{heading}"', *rows], column=f'"{heading}"')
        reads(f"{other}, {heading}", got, SINR)
    for heading in "SINR (dB) - 20", "SINR (dB, 0 to 127)", "SINR (0.5 dB) - 800 MHz":
        refuses(
            heading, seats([f'"{heading}"', *map(str, SINR)], column=f'"{heading}"'), "plain dB"
        )
    sum_up()


@case("Y3")
def test_networks_and_cells_are_not_pooled() -> None:
    def drive(heading: str, names: tuple[str, ...], order: str) -> list[str]:
        rows = [(at, name) for at in range(len(SINR)) for name in names]
        if order == "in blocks":
            rows.sort(key=lambda row: row[1])
        elif order == "as they come":
            draw = random.Random(2)
            rows.sort(key=lambda row: row[0] + draw.random())
        lines = (f"{clock(at)},{name},{SINR[at] + 9 * names.index(name):.1f}" for at, name in rows)
        return [f"Time,{heading},SINR", *lines]

    carriers = "Alpha", "Beta", "Gamma"
    for heading, names, order in (
        ("Home Operator", carriers, "in turn"),
        ("Netzbetreiber", carriers, "in blocks"),
        ("Opérateur", carriers, "in blocks"),
        ("运营商", carriers, "in turn"),
        ("SIM", carriers, "as they come"),
        ("SIM slot", ("0", "1"), "in blocks"),
        ("eNodeB", ("70211", "70388"), "in blocks"),
        ("modem", ("0", "1"), "in turn"),
        ("MCC-MNC", ("26201", "26202"), "in blocks"),
        ("PCI", ("17", "301", "44"), "as they come"),
        ("CellID", ("A4DF", "4021"), "in blocks"),
        ("NR_ARFCN", ("632628", "431070"), "in blocks"),
        ("NetworkTech", ("LTE", "5G"), "in blocks"),
    ):
        lines = drive(heading, names, order)
        refuses(f"{heading} {order}", seats(lines), "where = ")
        reads("  picked", seats(lines, f'where = {{ "{heading}" = "{names[0]}" }}'), SINR)
    pooled = seats(drive("PCI", ("1", "2"), "in turn"), 'where = { PCI = "!none" }')
    reads("pooled", pooled, SINR + [round(db + 9, 1) for db in SINR])
    survey = (f"{'NESW'[at // 30]},{at % 5},{db}" for at, db in enumerate(SINR))
    reads("blocks and rows", seats(["Block,Row,SINR", *survey]), SINR)
    rows = (f"{clock(at)},{17 + (at == 9)},{db // 4},{db}" for at, db in enumerate(SINR))
    reads("one cell", seats(["Time,PCI,CQI,SINR", *rows]), SINR)
    sum_up()


@case("Y13")
def test_zero_bytes_pad_cells_and_the_odd_line_is_named() -> None:
    def log(time: str = "{}", odd: str = "0;9;") -> list[str]:
        rows = (f"{time.format(clock(at))};{db};4;" for at, db in enumerate(SINR))
        return [row + (odd if at == 70 else "0;9;") for at, row in enumerate(rows)]

    reads("padded", seats(log("{}" + 60 * "\0"), column="2"), SINR)
    reads("ended", seats([row + "\0" for row in log()], column="2"), SINR)
    refuses(
        "a hole", seats([*log()[:9], "\0" * 512 + log()[99]], column="2"), "line 10: has a zero"
    )
    refuses("UTF-16", seats(["\0".join(row) for row in log()], column="2"), "UTF-16")
    refuses("a short line", seats(log(odd=""), column="2"), "line 71:")
    refuses("a long line", seats(log(odd="0;9;1;9;"), column="2"), "line 71:")
    for magic in "d4c3b2a102000400", "a1b23c4d00020004", "0a0d0d0a1c000000":
        (TMP / "walk.pcap").write_bytes(bytes.fromhex(magic))
        answer = ask("fit", TMP / "walk.pcap", "--format=received-seq", "--interval-ms=10")
        refuses(magic, answer["error"], "is a packet capture")
    sum_up()


@case("Y21")
def test_an_offset_in_the_heading_is_no_db() -> None:
    def under(*top: str) -> list[float] | str:
        return seats([*top[:-1], f"Seat;{top[-1]}", "A1;20", "A2;30"], column="2")

    for heading in (
        "SNR index (dB + 24)",
        "SINR [dB+20]",
        "SNR+24",
        "SINR - 23 dB",
        "SINR (dB − 10)",
        "SINR (dB, Versatz 23)",
        "SINR (24 + dB)",
        "SINR in dB plus 20",
        "sinr_db_offset20",
        "10*SINR (dB)",
        "SINR [dB/10]",
        "SINR (half dB)",
        "SINR (Q8)",
        "SINR (ASU)",
        "CQI",
    ):
        refuses(heading, under(heading), "plain dB")
    refuses("a comment", under("# SINR has an offset of 24", "SINR"), "plain dB")
    refuses("  beside dB", under("# SINR = value - 24 dB", "SINR (dB)"), "plain dB")
    for heading in (
        "SS-SINR (dB)",
        "SINR-1 [dB]",
        "SINR (dB, 20 MHz)",
        "SINR at +3 dB",
        "5G SINR/dB",
    ):
        reads(heading, under(heading), [20, 30])
    sum_up()


@case("Z2505")
def test_a_reading_that_stands_still_is_not_believed() -> None:
    def walk(still: float) -> list[float]:
        return [still if 40 <= at < 80 else db for at, db in enumerate(SINR)]

    def log(readings: list[float]) -> list[str]:
        return ["Time,SINR", *(f"{clock(at)},{db}" for at, db in enumerate(readings))]

    refuses("the last reading", seats(log(walk(SINR[39]))), "stands still")
    refuses("a mark", seats(log(walk(10))), "stands still")
    reads("  vouched for", seats(log(walk(10)), 'where = { SINR = "!none" }'), walk(10))
    reads("the modem's top", seats(log(walk(30))), walk(30))
    reads("no log", seats(["SINR", *map(str, walk(10))]), walk(10))
    sum_up()


@case("N310")
def test_stale_readings_add_up_and_show_beside_skips() -> None:
    def log(stale: set[int]) -> list[str]:
        draw, db, rows = random.Random(1), 15.0, ["Time,SINR"]
        for second in range(3600):
            db = db if second in stale else round(draw.gauss(15, 2), 1)
            rows.append(f"{1700000000 + second},{db}")
        return rows

    minutes = {second for second in range(3600) if 100 <= second % 300 < 160}
    refuses("twelve minutes apart", seats(log(minutes)), "stands still")
    refuses("beside skips", seats(log(set(range(1000, 1720))), 'skips = "Time"'), "stands still")
    once = log(set(range(100, 160)))
    reads("one minute", seats(once), [float(row.split(",")[1]) for row in once[1:]])
    sum_up()


@case("Z2506")
def test_a_row_that_stands_for_many_seats_is_not_read_as_one() -> None:
    for heading in "Count", "Anzahl", "% of area":
        bins = [f"SINR;{heading}", *(f"{db};{400 - (db - 9) ** 2}" for db in range(5, 25))]
        refuses(heading, seats(bins), "may count seats")
    blocks = [f"{at},{300 + at * 37 % 900},{db}" for at, db in enumerate(SINR)]
    refuses("blocks", seats(["Block,Seats,SINR", *blocks]), "may count seats")
    reads("  vouched for", seats(["Block,Seats,SINR", *blocks], 'where = { 2 = "!none" }'), SINR)
    reads("a seat's number", seats(["Block,Seat,SINR", *blocks]), SINR)
    reads("a ramp", seats(["Seat,SINR", *(f"{db},{db}" for db in range(5, 25))]), range(5, 25))
    sum_up()
