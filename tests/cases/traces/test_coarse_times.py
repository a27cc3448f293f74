"""Times that are coarser than the rows neither hide nor invent losses."""

import random

from cases.harness.case import write
from cases.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up
from cases.marks import case


@case("B240")
def test_whole_seconds_beside_numbers_skip_no_rows():
    """Whole seconds beside sequence numbers must not make a sound walk seem to skip rows."""
    SENT = 15_000

    def whole_seconds(time):
        return f"14:{time // 60:02.0f}:{int(time % 60):02d}"

    def walk(clock, ends, *options):
        """Five minutes at 50 a second. An outage of 3 s ends before each of these packets."""
        lost = {at for end in ends for at in range(end - 150, end)}
        rows = (f"{clock(at / 50)},{at + 1}" for at in range(SENT) if at not in lost)
        file = write("walk.csv", ["time,seq", *rows])
        return fit(file, "received-seq", "--column=seq", *options), lost_of, (len(lost), SENT)

    control(*walk(whole_seconds, [5010]))
    control(*walk("{:.2f}".format, [5045]))
    for name, ends in ("one outage", [5045]), ("two outages", [5040, 6047]):
        judge(name, *walk(whole_seconds, ends), may_refuse=False)
        judge("  with sent", *walk(whole_seconds, ends, f"--sent={SENT}"), may_refuse=False)
        judge("  with skips", *walk(whole_seconds, ends, "--skips=time"), may_refuse=False)
    sum_up()


@case("B7")
def test_missing_rows_show_beside_a_coarse_time():
    """Rows that are missing must show beside a time that is coarser than the rows, or most are."""
    PACKETS = 6000

    def flags(lost, time, *options):
        rows = (f"{time(packet)},1" for packet in range(PACKETS) if packet not in lost)
        return fit(write("walk.csv", ["time,ok", *rows]), "0-is-lost", "--column=ok", *options)

    def seconds(packet):
        return f"14:{packet // 3000:02}:{packet // 50 % 60:02}"

    def exact(packet):
        return f"{packet * 0.02:.2f}"

    def is_near(got, right):
        return abs(got[0] - right[0]) <= right[0] / 10

    control(flags(range(2000, 2600), exact, "--skips=time"), lost_of, (600, PACKETS))
    for time, count in (seconds, 600), (seconds, 1800), (exact, 3600):
        lost = set(random.Random(1).sample(range(5, PACKETS - 5), count))
        for options in (), ("--skips=time",):
            answer = flags(lost, time, *options)
            judge(f"{time.__name__} {options}", answer, lost_of, (count, PACKETS), is_near=is_near)
    sum_up()


@case("L33")
def test_ticks_as_long_as_a_row_skip_no_rows():
    """A clock whose ticks are about as long as a row must not make a whole file seem to skip
    rows.
    """
    LOST = one_in_ten(3000)
    RIGHT = 300, 3000
    draw = random.Random(1)

    def flags(time_of, interval, *options):
        rows = (f"{time_of(row)},{int(row in LOST)}" for row in range(3000))
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options, interval=interval)

    control(flags(lambda row: f"{row * 0.02:.3f}", 20), lost_of, RIGHT)
    for name, time_of, interval in (
        ("Windows' ticks of 15.6 ms", lambda row: f"{row * 20 // 15.625 * 0.015625:.3f}", 20),
        ("a spreadsheet's day, to 5 places", lambda row: f"{46085.59 + row / 86400:.5f}", 1000),
        (
            "whole seconds, 10 ms of jitter",
            lambda row: int(1772633407 + row + draw.gauss(0, 0.01)),
            1000,
        ),
    ):
        answer = flags(time_of, interval)
        judge(name, answer, lost_of, RIGHT, may_refuse=False)
        if "--skips" in answer["stderr"]:
            judge(
                "  with the key offered", flags(time_of, interval, "--skips=time"), lost_of, RIGHT
            )
    sum_up()


@case("L41")
def test_a_short_outage_stays_whole_beside_whole_seconds():
    """Beside whole seconds, an outage of a second or two must neither vanish nor shrink."""

    def walk(length, phase, *options):
        """Five minutes of 50 rows a second, with two outages that left no rows."""
        gone = {
            row for start in (4000, 9000) for row in range(start + phase, start + phase + length)
        }
        rows = (f"{1772633407 + row // 50},0" for row in range(15000) if row not in gone)
        return fit(write("walk.csv", ["time,lost", *rows]), "1-is-lost", "--column=lost", *options)

    def is_near(got, right):
        return abs(got[0] - right[0]) <= 4

    control(walk(100, 0, "--skips=time"), lost_of, (200, 15000))
    judge("1.2 s", walk(60, 20), lost_of, (120, 15000), is_near=is_near)
    judge("1.2 s with skips", walk(60, 20, "--skips=time"), lost_of, (120, 15000), is_near=is_near)
    judge("2 s with skips", walk(100, 35, "--skips=time"), lost_of, (200, 15000), is_near=is_near)
    sum_up()


@case("L53")
def test_a_loop_of_sleep_1_has_no_missing_rows():
    """Whole seconds beside a loop of `sleep 1` are rounding, and no missing rows."""

    def walk(period_ms, *options, form="{:.0f}"):
        """Every row is there, each loses one packet, and `interval_ms` is the true period."""
        rows = (
            f"{form.format(1_799_000_000.3 + row * period_ms / 1000)},{period_ms},1"
            for row in range(300)
        )
        file = write("walk.csv", ["time,sent,lost", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost", *options, interval=period_ms)

    def lost(answer):
        return answer["trace"]["lost"]

    control(walk(1015, "--skips=time", form="{:.3f}"), lost, 300)
    for period_ms in 1004, 1015:
        judge(f"every {period_ms} ms", walk(period_ms), lost, 300, may_refuse=False)
        judge(f"every {period_ms} ms, with skips", walk(period_ms, "--skips=time"), lost, 300)
    sum_up()


@case("L62")
def test_an_outage_keeps_its_length_where_ticks_hold_two_rows_or_three():
    """`skips` gives an outage its length where a tick of the time holds two rows or three by
    turns.
    """

    def walk(interval, tick_ms):
        """No rows for 750 packets. A spreadsheet saves times to a tenth of a second."""
        times = ((at * interval + 7) // tick_ms * tick_ms for at in range(7500) if at // 750 != 4)
        rows = (
            f"{ms // 3600000}:{ms // 60000 % 60:02}:{ms % 60000 / 1000:06.3f},0" for ms in times
        )
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", "--skips=time", interval=interval)

    def lost(answer):
        return answer["trace"]["lost"]

    def is_near(got, right):
        return abs(got - right) <= 5

    control(walk(40, 10), lost, 750)
    for interval, tick_ms in (40, 100), (400, 1000), (60, 100), (30, 100):
        name = f"every {interval} ms, in ticks of {tick_ms} ms"
        judge(name, walk(interval, tick_ms), lost, 750, is_near=is_near)
    sum_up()


@case("L63")
def test_an_outage_in_the_first_second_shows():
    """An outage must not vanish because it begins in the first of a file's whole seconds."""
    OUTAGE = 1500  # 30 s.

    def walk(first, *options):
        """50 packets a second. The logger writes a row for each that arrives, good or bad."""
        lost = set(range(first, first + OUTAGE))
        lost |= {at for at in range(2000, 15_000) if at % 25 == 7}
        rows = (
            f"14:{at // 3000:02}:{at // 50 % 60:02},0" for at in range(15_000) if at not in lost
        )
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options)

    def longest_s(answer):
        return round(answer["trace"]["longest_outage_ms"] / 1000)

    def is_near(got, right):
        return abs(got - right) <= 1

    control(walk(100, "--skips=time"), longest_s, 30)
    judge("from 0.5 s", walk(25, "--skips=time"), longest_s, 30, is_near=is_near)
    sum_up()


@case("L64")
def test_an_outage_shows_where_rows_come_every_600_ms():
    """An outage must not vanish beside whole seconds where rows come every 600 to 667 ms."""
    RIGHT = 6540, 60_000

    def walk(interval, *options):
        """A row for each scheduling period, and none for 60 of the 600."""
        seconds = (row * interval // 1000 for row in range(600) if not 200 <= row < 260)
        rows = (f"14:{second // 60:02}:{second % 60:02},100,1" for second in seconds)
        file = write("walk.csv", ["time,sent,lost", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost", *options, interval=interval)

    def is_near(got, right):
        return abs(got[0] - right[0]) <= 200

    control(walk(1000, "--skips=time"), lost_of, RIGHT)
    for interval in 600, 640:
        judge(f"every {interval} ms", walk(interval), lost_of, RIGHT, is_near=is_near)
    sum_up()


@case("L77")
def test_a_minute_that_lacks_rows_shows():
    """Beside hours and minutes alone, a minute that lacks a third of its rows or more must show."""

    def read(missing):
        rows = (
            f"14:{at // 3000:02},{int(at % 100 == 50)}" for at in range(30_000) if at not in missing
        )
        return fit(write("walk.csv", ["time,lost", *rows]), "1-is-lost", "--column=lost")

    control(read(range(0)), lost_of, (300, 30_000))
    judge("20 s", read(range(7000, 8000)), lost_of, (1290, 30_000))
    judge("40 s", read(range(6500, 8500)), lost_of, (2280, 30_000))
    judge("55 s", read(range(6100, 8850)), lost_of, (3023, 30_000))
    judge("100 s across two minutes", read(range(6500, 11_500)), lost_of, (5250, 30_000))
    sum_up()


@case("J255")
def test_scattered_missing_rows_show():
    """Rows that are missing here and there must show beside coarse, jittery or uneven times."""

    def flags(times, *options, interval=10):
        rows = (f"{time},{int(at % 50 == 7)}" for at, time in enumerate(times))
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options, interval=interval), lost_of

    draw = random.Random(1)
    control(*flags(at / 100 for at in range(5000)), (100, 5000))
    kept = [at for at in range(5000) if at % 125 != 60]
    judge("tenths of a second", *flags(at // 10 / 10 for at in kept), None)
    judge("jitter", *flags(sorted(round(at / 100 + draw.expovariate(50), 4) for at in kept)), None)
    times, time = [], 0
    for at in range(5000):
        time += draw.expovariate(100)
        times += [round(time, 4)] * (at % 30 > 2)
    judge("short fades of a random sender", *flags(times), None)
    sum_up()
