"""Sizes in another unit than bytes are refused."""

from cases.harness.case import UNSURE, conclude, finish, need, write
from cases.harness.commands import call
from cases.harness.tables import (
    control,
    fit,
    judge,
    kbps_of,
    ladder,
    lost_of,
    plan_sizes,
    rates_of,
    record,
    sum_up,
)
from cases.marks import case

# Sizes that are only tiny are refused too, "as sizes in kB or another unit would".
NAMES_A_UNIT = "or another unit;"


def judge_unit(name, answer):
    """Only a refusal for the unit that the table names will do."""
    error = answer.get("error", "not refused")
    record(name, answer["status"] == 2 and NAMES_A_UNIT in error, error)


def is_refused_for_its_unit(done):
    return done.returncode == 2 and NAMES_A_UNIT in done.stderr


@case("B341")
def test_the_layers_unit_is_not_given_to_a_rate():
    """The layers' column of units must not be given to a rate that is in some other unit."""
    SIZES = ladder(30)
    NAMES = ["base", "mid", "top"]

    def read(unit, per_byte, heading, other):
        rows = (
            ",".join(str(round(size * per_byte)) for size in row) + f",{unit},{other(sum(row))}"
            for row in SIZES
        )
        return plan_sizes(write("a.csv", [f"base,mid,top,unit,{heading}", *rows]), NAMES)

    control(read("bytes", 1, "bitrate_kbps", lambda size: size // 125), rates_of, kbps_of(SIZES))
    for table in (
        ("bps", 8, "total_bitrate_kbps", lambda size: size // 125),
        ("kbps", 0.008, "bitrate_mbps", lambda size: size / 125_000),
        ("kbps", 0.008, "rate", lambda _: 25),
        ("kbps", 0.008, "bandwidth_mhz", lambda _: 10),
    ):
        judge(f"{table[0]} beside {table[2]}", read(*table), rates_of, None)
    sum_up()


@case("B40")
def test_a_unit_before_a_capital_is_refused():
    """A heading's kB must be refused also where a capital follows it, as 0.4.0 did."""
    SCENARIO = """budget = 30
[video]
sizes = "sizes.csv"
columns = ["{}", "{}"]
[[group]]
name = "a"
phones = 10
target_layer = 2
loss = 0.01
"""
    ROWS = [f"{90 + row * 37 % 23},{260 + row * 53 % 71}" for row in range(12)]

    def plan(heading):
        names = [heading.format(layer) for layer in ("Base", "Top")]
        write("sizes.csv", [",".join(names), *ROWS])
        return call("plan", write("s.toml", SCENARIO.format(*names)))

    need(
        plan("{}Bytes").returncode != 2 and is_refused_for_its_unit(plan("{}KB")),
        "the controls failed",
    )
    HEADINGS = "{}KBPerSegment", "sizeKB{}", "kB{}", "KiB{}"
    read = [one for one in HEADINGS if not is_refused_for_its_unit(plan(one))]
    conclude(not read, f"read as bytes: {[one.format('Base') for one in read]}")


@case("B41")
def test_a_unit_after_a_year_is_refused():
    """A title's unit must be refused also where a year or a count, and a comma, stand before it."""
    SCENARIO = """budget = 30
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 10
target_layer = 2
loss = 0.01
"""
    ROWS = [f"{90 + row * 37 % 23},{260 + row * 53 % 71}" for row in range(12)]
    TITLES = ["# Final 2024, kB per segment", "# Encoder run 3. KB per segment", "# unit: 1 kB"]

    def plan(title):
        write("sizes.csv", [title, "layer1,layer2", *ROWS])
        return call("plan", write("s.toml", SCENARIO))

    need(
        plan("# Final 2024, in bytes").returncode != 2
        and is_refused_for_its_unit(plan("# Final, kB per segment")),
        "the controls failed",
    )
    read = [title for title in TITLES if not is_refused_for_its_unit(plan(title))]
    conclude(not read, f"read as bytes under {read}")


@case("F8")
def test_another_unit_is_refused_however_it_is_written():
    """A table that gives another unit must be refused, however it is written."""
    sizes = ladder(30)
    body = [",".join(str(round(size * 8 / 1000)) for size in row) for row in sizes]
    control(
        plan_sizes(
            write("z.csv", ["# Sizes in bytes"] + [",".join(map(str, row)) for row in sizes])
        ),
        rates_of,
        kbps_of(sizes),
    )
    for top in [
        "# base_kbps,mid_kbps,top_kbps",
        "# kbps",
        "# unit = kbps",
        "# Layer rates, kbit/s",
        "Layer rates - kbps",
    ]:
        judge(top, plan_sizes(write("z.csv", [top] + body)), rates_of, None)
    rows = ["sent,lost", "count,%"] + ["250,20"] * 60
    judge(
        "counts, with % in the row of units",
        fit(write("c.csv", rows), "counts"),
        lost_of,
        (3000, 15000),
    )
    sum_up()


@case("L21")
def test_a_unit_in_camel_case_is_refused():
    """A layer's heading that names another unit must be refused, also in camel case."""
    rows = ladder(50)

    def read(unit, factor):
        headings = [layer + unit for layer in ("base", "mid", "top")]
        table = [",".join(headings)] + [
            ",".join(str(round(size * factor)) for size in row) for row in rows
        ]
        return plan_sizes(write("sizes.csv", table), headings)

    control(read("Bytes", 1), rates_of, kbps_of(rows))
    if read("_bitrate", 8 / 1000)["status"] != 2:
        finish(UNSURE, "base_bitrate is not refused")
    for unit, factor in (
        ("Bitrate", 8 / 1000),
        ("Rate", 8 / 1000),
        ("Packets", 1 / 1000),
        ("_pkts", 1 / 1000),
        ("Bits", 8),
    ):
        judge_unit("base" + unit, read(unit, factor))
    sum_up()


@case("L55")
def test_another_unit_is_refused_wherever_it_is_named():
    """Sizes in another unit are refused, however the table names that unit."""
    ROWS = ladder(12)

    def table(form, scale, unit=None):
        names = [form.format(layer) for layer in (1, 2, 3)]
        rows = [[round(size * scale) for size in row] + [unit] * bool(unit) for row in ROWS]
        lines = [",".join(map(str, row)) for row in [names + ["unit"] * bool(unit), *rows]]
        return plan_sizes(write("sizes.csv", lines), names)

    control(table("bytes{}", 1), rates_of, kbps_of(ROWS))
    for form in "kb{}", "kbytes{}", "L{} (K)", "l{}_datarate", "npkts{}":
        judge_unit(form, table(form, 1 / 1000))
    judge_unit("L1 (b/s)", table("L{} (b/s)", 8))
    judge_unit("a column that says kB", table("L{}", 1 / 1000, "kB"))
    sum_up()
