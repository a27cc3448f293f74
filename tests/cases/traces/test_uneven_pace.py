"""An outage keeps its length, whatever the pace of the sender or the unit of the clock."""

from cases.harness.case import write
from cases.harness.tables import control, fit, judge, lost_of, sum_up
from cases.marks import case

COUNTS = "--column=sent=sent,lost=lost"
# Each packet's time in ms: 200 a second, but 50 a second from 10 s to 20 s.
SLOW_SPELL = [*range(0, 10000, 5), *range(10000, 20000, 20), *range(20000, 30000, 5)]


def is_dead(ms):
    return 15000 <= ms < 15400


def longest_of(answer):
    return round(answer["trace"]["longest_outage_ms"], -2)


def fit_numbers(lines, *options, interval=6.6667):
    return fit(write("walk.csv", lines), "received-seq", "--column=2", *options, interval=interval)


@case("M110")
def test_a_clock_in_any_unit_shows_missing_rows():
    """Rows that are missing beside an evenly stepping column must not vanish."""

    def counts(heading, cell, gone):
        rows = [f"{cell(second)},100,1" for second in range(300) if second not in gone]
        return fit(write("walk.csv", [f"{heading},sent,lost", *rows]), "counts", COUNTS)

    for heading, cell in {
        "rtp_ts": lambda second: 1234 + 90000 * second,
        "Ticks": lambda second: 638 * 10**15 + second * 10**7,
        "frame": lambda second: 25 * second,
        "minutes": lambda second: f"{second / 60:.4f}",
    }.items():
        control(counts(heading, cell, ()), lost_of, (300, 30000))
        judge(heading, counts(heading, cell, range(60, 90)), lost_of, (3270, 30000))
    sum_up()


@case("M111")
def test_times_give_the_lengths_under_any_heading():
    """Times must give an outage its length, also where no heading calls them times."""

    def numbers(headings, cell):
        rows = [f"{cell(ms)},{at}" for at, ms in enumerate(SLOW_SPELL) if not is_dead(ms)]
        return fit_numbers(headings + rows), longest_of, 400

    for cell in (lambda ms: f"{1773500520 + ms / 1000:.6f}", lambda ms: 1773500520000 + ms, str):
        control(*numbers(["time,seq"], cell))
        for headings in ([], ["recv_ts,seq"], ["arrival,seq"]):
            judge(f"{headings} from {cell(0)}", *numbers(headings, cell), may_refuse=False)
    sum_up()


@case("M112")
def test_slower_polls_are_no_missing_rows():
    """Counts that are polled every 2 s for a stretch must be read."""

    def counts(starts):
        rows = [f"{to},{100 * (to - since)},1" for since, to in zip(starts, [*starts[1:], 300])]
        file = write("walk.csv", ["time,sent,lost", *rows])
        answer = fit(file, "counts", COUNTS, interval=300000 / len(rows))
        return answer, lost_of, (len(rows), 30000)

    control(*counts(range(300)))
    starts = [*range(100), *range(100, 200, 2), *range(200, 300)]
    judge("every 2 s for 100 s", *counts(starts), may_refuse=False)
    sum_up()


@case("M113")
def test_a_frozen_clock_hides_no_packets():
    """A time that freezes beside sound sequence numbers must not be refused."""

    def numbers(frozen):
        rows = [f"{95 if at in frozen else at // 100},{at}" for at in range(30000) if at != 500]
        return fit_numbers(["gps_time,seq", *rows], interval=10), lost_of, (1, 30000)

    control(*numbers(()))
    judge("frozen for 25 s", *numbers(range(9500, 12000)), may_refuse=False)
    sum_up()


@case("M114")
def test_a_lost_tail_keeps_the_last_pace():
    """Packets that are lost after the last row must last as long as those before them."""

    def numbers(dead):
        times = [*range(0, 20000, 5), *range(20000, 30000, 20)]
        rows = [f"{ms / 1000},{at}" for at, ms in enumerate(times) if ms not in dead]
        return fit_numbers(["time,seq", *rows], f"--sent={len(times)}"), longest_of, 2000

    control(*numbers(range(25000, 27000)))
    judge("the last 2 s", *numbers(range(28000, 30000)), may_refuse=False)
    sum_up()


@case("M115")
def test_key_frames_shorten_no_outage_in_counts():
    """An outage between two key frames must keep its length in counts."""

    def counts(packets_at):
        rows = []
        for second in range(30):
            frames = range(1000 * second, 1000 * (second + 1), 10)
            fates = [is_dead(ms) for ms in frames for _ in range(packets_at(ms))]
            rows.append(f"{len(fates)},{sum(fates)}")
        return fit(write("walk.csv", ["sent,lost", *rows]), "counts"), longest_of, 400

    control(*counts(lambda ms: 1))
    for size in 50, 100, 200:
        for every in 2000, 4000, 16000:
            video = counts(lambda ms: 1 + size * (ms % every == every - 10))
            judge(f"{size} every {every} ms", *video, may_refuse=False)
    sum_up()


@case("M119")
def test_a_key_frame_in_every_row_shortens_no_outage():
    """An outage between two key frames must keep its length in counts that are all alike."""

    def counts(key_frame, *options):
        times = [*range(0, 990, 10)] + [990] * key_frame
        rows = [f"{len(times)},{sum(is_dead(1000 * s + ms) for ms in times)}" for s in range(30)]
        return (
            fit(write("walk.csv", ["sent,lost", *rows]), "counts", *options, even_rows=False),
            longest_of,
            400,
        )

    judge("key frames of 100 packets", *counts(100))
    judge("with the rate between them", *counts(100, "--slowest-rate=100"), may_refuse=False)
    judge("a steady stream", *counts(1, "--even-rows"), may_refuse=False)
    sum_up()


@case("M117")
def test_flags_that_are_vouched_for_follow_their_clock():
    """The `where` that a refusal offers must not shorten the outages of a slow spell."""

    def flags(times):
        file = write("walk.csv", ["time,lost", *(f"{ms / 1000},{is_dead(ms):d}" for ms in times)])
        options = "--column=lost", "--where=1=!none"
        return fit(file, "1-is-lost", *options, interval=30000 / len(times)), longest_of, 400

    control(*flags(range(0, 30000, 5)))
    judge("a slow spell", *flags(SLOW_SPELL), may_refuse=False)
    sum_up()


@case("M118")
def test_skips_agree_with_the_true_number_sent():
    """A slow spell that is lost whole must be read with `skips` and the true `sent`."""

    def numbers(times):
        rows = [f"{ms / 1000},{at}" for at, ms in enumerate(times) if not 10000 <= ms < 11000]
        options = "--skips=time", f"--sent={len(times)}"
        return fit_numbers(["time,seq", *rows], *options, interval=5), longest_of, 1000

    control(*numbers(range(0, 30000, 5)))
    times = [*range(0, 10000, 5), *range(10000, 11000, 50), *range(11000, 30000, 5)]
    judge("a tenth of the pace", *numbers(times), may_refuse=False)
    sum_up()
