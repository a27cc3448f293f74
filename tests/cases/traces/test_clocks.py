"""How a log's times are written must not change its outages."""

import datetime
import math
import random

from cases.harness.case import write
from cases.harness.tables import (
    control,
    fit,
    judge,
    kbps_of,
    ladder,
    lost_of,
    one_in_ten,
    plan_sizes,
    rates_of,
    sum_up,
)
from cases.marks import case


@case("B142")
def test_a_time_that_drops_a_zero_fraction_gives_the_outages():
    """A time that drops a fraction of 0, as Python and PostgreSQL write it, must give the
    outages.
    """
    LOST = one_in_ten(6000)
    GONE = {*range(1000, 1100), *range(4000, 4300)}
    RIGHT = len(LOST | GONE), 6000
    START = datetime.datetime(2026, 3, 4, 14, 58, 59)

    def walk(text):
        rows = (
            f"{text(datetime.timedelta(milliseconds=20 * row))},{int(row in LOST)}"
            for row in range(6000)
            if row not in GONE
        )
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", "--skips=time")

    control(walk(lambda time: f"{START + time:%T.%f}"), lost_of, RIGHT)
    judge("str(timedelta)", walk(str), lost_of, RIGHT, may_refuse=False)
    judge("str(time)", walk(lambda time: (START + time).time()), lost_of, RIGHT, may_refuse=False)
    sum_up()


@case("B144")
def test_a_western_time_zone_hides_no_outage():
    """A time zone west of Greenwich must not hide an outage."""
    LOST = one_in_ten(6000)
    GONE = set(range(2500, 4000))
    RIGHT = len(LOST | GONE), 6000
    START = datetime.datetime(2026, 3, 4, 14, 58, 59)

    def walk(zone, *options):
        rows = (
            f"{START + datetime.timedelta(milliseconds=20 * row):%Y%m%dT%H%M%S.%f}{zone},"
            f"{int(row in LOST)}"
            for row in range(6000)
            if row not in GONE
        )
        return fit(write("walk.csv", ["time,lost", *rows]), "1-is-lost", "--column=lost", *options)

    control(walk("+0100", "--skips=time"), lost_of, RIGHT)
    judge("-0500", walk("-0500"), lost_of, None)
    judge("  with skips", walk("-0500", "--skips=time"), lost_of, RIGHT, may_refuse=False)
    sum_up()


@case("B4")
def test_common_ways_to_write_the_time_are_read():
    """Whole files with common ways to write the time must be read, and never gain losses."""
    RIGHT = 300, 30000

    def counts(form, minute, *options):
        start = datetime.datetime(2026, 3, 4, 14, minute)
        times = (start + datetime.timedelta(seconds=row) for row in range(300))
        file = write("walk.csv", ["time,sent,lost", *(f"{time:{form}},100,1" for time in times)])
        return fit(file, "counts", "--column=sent=sent,lost=lost", *options)

    control(counts("%H:%M:%S", 58), lost_of, RIGHT)
    for form, minute in ("%Y%m%d%H%M%S", 10), ("%H%M%S", 10), ("%M:%S.0", 58):
        answer = counts(form, minute)
        judge(form, answer, lost_of, RIGHT, may_refuse=False)
        if "--skips" in answer["stderr"]:
            judge(
                f"{form} with the key offered", counts(form, minute, "--skips=time"), lost_of, RIGHT
            )
    sum_up()


@case("L31")
def test_no_spelling_of_the_time_hides_an_outage():
    """An outage that a column of times shows must not vanish because of how the time is written."""
    START = datetime.datetime(2026, 3, 4, 14, 10, 7)
    SECONDS = [second for second in range(300) if not 100 <= second < 130]
    RIGHT = 3270, 30000

    def walk(form, *options, seconds=SECONDS):
        rows = (f"{START + datetime.timedelta(seconds=at):{form}},100,1" for at in seconds)
        file = write("walk.csv", ["time,sent,lost", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost", *options)

    control(walk("%H:%M:%S", "--skips=time"), lost_of, RIGHT)
    for form in "%H.%M.%S", "%Y.%m.%d_%H.%M.%S", "%Y-%m-%d_%H-%M-%S", "[%s.000]":
        judge(form, walk(form), lost_of, RIGHT)
        judge(f"{form} with skips", walk(form, "--skips=time"), lost_of, RIGHT)
    judge("newest first", walk("%H:%M:%S", seconds=SECONDS[::-1]), lost_of, RIGHT)
    sum_up()


@case("L32")
def test_rarer_ways_to_write_the_time_are_read():
    """More ways to write the time: whole files must be read, as in 0.4.0, and never gain losses."""
    RIGHT = 300, 30000

    def counts(form, hour, *options, edit=str):
        start = datetime.datetime(2026, 3, 4, hour, 58)
        times = (edit(f"{start + datetime.timedelta(seconds=row):{form}}") for row in range(300))
        file = write("walk.csv", ["time,sent,lost", *(f"{time},100,1" for time in times)])
        return fit(file, "counts", "--column=sent=sent,lost=lost", *options)

    control(counts("%H:%M:%S", 14), lost_of, RIGHT)
    for form, hour, edit in (
        ("%y%m%d%H%M%S", 14, str),
        ("%Y%m%d%H%M%S000", 14, str),
        ("%H%M%S000", 14, str),
        ("%H%M%S", 23, int),  # A spreadsheet drops the zeros in front.
        ("%H%M", 14, str),
    ):
        answer = counts(form, hour, edit=edit)
        judge(form, answer, lost_of, RIGHT, may_refuse=False)
        if "--skips" in answer["stderr"]:
            judge(
                "  with the key offered", counts(form, hour, "--skips=1", edit=edit), lost_of, RIGHT
            )
    sum_up()


@case("L54")
def test_separators_in_times_invent_no_losses():
    """`skips` must not invent losses where times have thousands separators, or drop a fraction
    of 0.
    """
    RIGHT = 1635, 15000

    def walk(clock):
        """A packet every 20 ms, and no rows for 30 s."""
        kept = (at for at in range(15000) if not 10000 <= at < 11500)
        rows = (f"{clock(20 * at)};{int(at % 100 == 7)}" for at in kept)
        return fit(
            write("walk.csv", ["time;lost", *rows]), "1-is-lost", "--column=lost", "--skips=time"
        )

    def java_duration(ms):
        return "PT" + (f"{ms // 60000}M" if ms >= 60000 else "") + f"{ms % 60000 / 1000:g}S"

    control(walk(str), lost_of, RIGHT)
    judge("1,020", walk("{:,}".format), lost_of, RIGHT)
    judge("1.020", walk(lambda ms: f"{ms:,}".replace(",", ".")), lost_of, RIGHT)
    judge("PT4M59.02S", walk(java_duration), lost_of, RIGHT)
    judge("4m59.02s", walk(lambda ms: java_duration(ms)[2:].lower()), lost_of, RIGHT)
    sum_up()


@case("L56")
def test_unreadable_times_hide_no_outage():
    """An outage must not vanish beside times that cannot be read, in a column that is headed as
    one.
    """
    RIGHT = 3270, 30000

    def walk(form, *options):
        rows = (f"{form.format(at)},100,1" for at in range(300) if not 200 <= at < 230)
        file = write("walk.csv", ["time,sent,lost", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost", *options)

    control(walk("{:.2f}", "--skips=time"), lost_of, RIGHT)
    for form in "t={:.2f}", "T+{:.1f}", "t={}", "'{:.1f}":
        judge(form, walk(form), lost_of, RIGHT)
    sum_up()


@case("J252")
def test_a_split_time_or_a_cut_line_changes_no_loss():
    """Neither a time in three columns nor a last line that was cut off may change the losses."""

    def walk(per_second, outage_s, *options):
        times = (50_000 + at / per_second + outage_s * (at >= 500) for at in range(1000))
        rows = (
            f"{time // 3600:.0f},{time // 60 % 60:.0f},{time % 60:.2f},{int(at % 50 == 7)}"
            for at, time in enumerate(times)
        )
        file = write("walk.csv", ["hour,min,sec,lost", *rows])
        return (
            fit(file, "1-is-lost", "--column=lost", *options, interval=1000 // per_second),
            lost_of,
        )

    def counts(last):
        file = write("walk.csv", ["sent,received", *["100,98"] * 50])
        file.write_text(file.read_text() + last)
        return fit(file, "counts"), lost_of

    control(*walk(10, 0), (20, 1000))
    control(*counts("100,98"), (102, 5100))
    judge("a row a second", *walk(1, 0), (20, 1000), may_refuse=False)
    for seconds in 60, 70:
        judge(f"{seconds} s", *walk(10, seconds), None)
        lost = 10 * seconds
        judge("  with skips", *walk(10, seconds, "--skips=sec"), (20 + lost, 1000 + lost), False)
    judge("cut off", *counts("100,9"), None)
    judge("  and ended", *counts("100,9\n"), (191, 5100), may_refuse=False)
    sum_up()


@case("B247")
def test_a_total_of_bytes_is_no_clock():
    """A total of bytes must not be taken for a clock that skips, where the times show every row."""
    SENT = 6000

    def walk(heading, growth, *options):
        rows, total = [], 0
        for at in range(SENT):
            is_lost = at % 50 == 7
            total += 0 if is_lost else growth()
            rows.append(f"{at / 50:.3f},{total},{int(is_lost)}")
        file = write("walk.csv", [f"time,{heading},lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options), lost_of, (120, SENT)

    draw = random.Random(3)
    control(*walk("bytes_total", lambda: 1316))
    judge("bytes", *walk("bytes_total", lambda: draw.randrange(200, 1400)), may_refuse=False)
    judge("retries", *walk("retries", lambda: draw.choice([0, 0, 1, 2, 5])), may_refuse=False)
    judge("Wireshark's No.", *walk("No.", lambda: draw.choice([1, 1, 1, 2, 4])), may_refuse=False)
    sum_up()


@case("B5")
def test_speed_and_position_get_no_file_refused():
    """A walk's speed, distance or position beside its packets must not get a sound file refused."""
    PACKETS = 6000
    LOST = one_in_ten(PACKETS)
    RIGHT = len(LOST), PACKETS

    def numbers(heading, cell):
        rows = (f"{seq},{cell(seq)}" for seq in range(PACKETS) if seq not in LOST)
        return fit(write("walk.csv", [f"seq,{heading}", *rows]), "received-seq", "--column=seq")

    def flags(heading, cell):
        rows = (f"{int(seq in LOST)},{cell(seq)}" for seq in range(PACKETS))
        return fit(write("walk.csv", [f"lost,{heading}", *rows]), "1-is-lost", "--column=lost")

    control(numbers("ttl", lambda seq: 64), lost_of, RIGHT)
    for name, answer in {
        "a walker who stops": numbers("speed", lambda seq: f"{max(0, math.sin(seq / 500)):.2f}"),
        "metres walked": flags("distance_m", lambda seq: f"{seq * 0.028:.1f}"),
        "a fix each second": flags("latitude", lambda seq: f"{51.5 + seq // 50 * 1e-5:.6f}"),
    }.items():
        judge(name, answer, lost_of, RIGHT, may_refuse=False)
    sum_up()


@case("L34")
def test_counters_that_come_round_add_no_losses():
    """Frame numbers and counters that come round must not get a whole file refused, or add
    losses.
    """
    LOST = one_in_ten(6000)
    RIGHT = 600, 6000

    def flags(headings, cells_of, interval, *options):
        rows = (f"{cells_of(row)},{int(row in LOST)}" for row in range(6000))
        file = write("walk.csv", [f"{headings},lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options, interval=interval)

    control(flags("sfn", lambda row: row % 1024, 10), lost_of, RIGHT)
    for headings, cells_of, interval in (
        ("sfn,subframe", lambda row: f"{(900 + row // 10) % 1024},{row % 10}", 1),
        ("tti", lambda row: (9000 + row) % 10240, 1),
        ("sec,usec", lambda row: f"{1772633407 + row // 50},{row % 50 * 20000}", 20),
        ("sec,ms", lambda row: f"{1772633407 + row // 1000},{row % 1000}", 1),
        ("continuity", lambda row: row % 16, 20),
        ("frame", lambda row: row // 4, 10),
    ):
        answer = flags(headings, cells_of, interval)
        judge(headings, answer, lost_of, RIGHT, may_refuse=False)
        if "--skips" in answer["stderr"]:
            offered = "--skips=" + headings.split(",")[-1]
            judge(
                "  with the key offered",
                flags(headings, cells_of, interval, offered),
                lost_of,
                RIGHT,
            )
    sum_up()


@case("L73")
def test_times_that_contradict_the_interval_do_not_pass():
    """A column of times that gives the rows another length than the scenario does must not pass."""
    OUTAGE = range(7000, 7150)

    def outage_of(answer):
        return round(answer["trace"]["longest_outage_ms"])

    def numbers(time_of):
        rows = (f"{time_of(at):.3f},{at}" for at in range(15_000) if at not in OUTAGE)
        return fit(write("seq.csv", ["time,seq", *rows]), "received-seq", "--column=seq")

    control(numbers(lambda at: 0.02 * at), outage_of, 3000)
    judge("numbers every 100 ms", numbers(lambda at: 0.1 * at), outage_of, 15_000)
    halved = numbers(lambda at: 0.02 * (at + min(max(at - 6000, 0), 2000)))
    judge("numbers at half the rate for 80 s", halved, outage_of, 6000)

    rows = (f"{0.1 * at:.3f},{int(at in OUTAGE)}" for at in range(15_000))
    flags = fit(write("flags.csv", ["time,lost", *rows]), "1-is-lost", "--column=lost")
    judge("flags every 100 ms", flags, outage_of, 15_000)

    rows = (f"14:{at // 12:02}:{at % 12 * 5:02},500,{500 * (at in (50, 51))}" for at in range(200))
    file = write("counts.csv", ["time,sent,lost", *rows])
    judge(
        "counts every 5 s", fit(file, "counts", "--column=sent=sent,lost=lost"), outage_of, 10_000
    )

    sizes = ladder(30)
    rows = (
        f"{at / 25:.2f}," + ",".join(str(size // 25) for size in sizes[at // 25])
        for at in range(750)
    )
    frames = plan_sizes(write("frames.csv", ["pts_time,a,b,c", *rows]), ["a", "b", "c"])
    judge("sizes, a row for each frame", frames, rates_of, kbps_of(sizes))
    sum_up()
