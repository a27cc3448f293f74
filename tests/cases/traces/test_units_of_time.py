"""Columns of times, in units that are stated or not."""

from cases.harness.case import CONTROL, need, write
from cases.harness.tables import fit, judge, sum_up
from cases.marks import case


def walk(heading, cell, *options, interval=20):
    """Sequence numbers with outages of six packets, beside that column."""
    rows = (f"{cell(row)},{row}" for row in range(3000) if not 50 <= row % 150 < 56)
    file = write("walk.csv", [f"{heading},seq", *rows])
    return fit(file, "received-seq", "--column=seq", *options, interval=interval)


def burst_of(answer):
    need(answer["status"] == 0, answer["stderr"])
    return answer["burst_ms"]


@case("V47")
def test_a_clock_since_boot_is_no_time_since_1970():
    """Where a clock or a total began changes nothing."""
    base = (5 if CONTROL else 2) * 10**12
    right = burst_of(walk("time_ms", lambda row: 20 * row))
    for heading, step, *options in (
        ("radiotap.mactime", 20_000, "--where=1=!none"),
        ("radiotap.mactime", 20_000),
        ("timestamp", 20_000_000),
        ("time_ticks", 200_000),
        ("tx_bytes", 1400),
    ):
        answer = walk(heading, lambda row, step=step: base + step * row, *options)
        judge(f"{heading} {options}", answer, burst_of, right, may_refuse=False)
    sum_up()


@case("V48")
def test_no_time_gives_way_to_a_wrong_interval():
    """Neither `skips`, nor a step that RTP could have, nor a step of one second excuses it."""
    for heading, cell, true_ms, wrong_ms, *options in (
        ("time", lambda row: 100 * row, 100, 10, "--skips=time"),
        ("time", lambda row: 1000 * row, 1000, 20),
        ("timestamp", lambda row: 160 * row, 160, 20),
        ("timestamp", lambda row: 1_800_000_000 + row, 1000, 20),
    ):
        right = burst_of(walk("time_ms", lambda row, ms=true_ms: ms * row, interval=true_ms))
        answer = walk(heading, cell, *options, interval=true_ms if CONTROL else wrong_ms)
        judge(f"{heading} {options}", answer, burst_of, right, may_refuse=not CONTROL)
    sum_up()


@case("V53")
def test_a_name_in_a_heading_is_no_unit():
    """ns-3 is a simulator, and the s after an apostrophe is no second."""
    right = burst_of(walk("time_ms", lambda row: 20 * row))
    for heading, step in (
        ("ns-3 time (s)", 0.02),
        ("Time (US/Eastern)", 0.02),
        ("Sender's time", 20),
    ):
        answer = walk("time" if CONTROL else heading, lambda row, step=step: round(step * row, 2))
        judge(heading, answer, burst_of, right, may_refuse=False)
    sum_up()


@case("V121")
def test_times_since_1970_contradict_an_interval_in_seconds():
    """In ms they step as µs would, at an interval that is a thousand times too short."""
    right = burst_of(walk("time_ms", lambda row: 20 * row))
    for scale in 1, 1000:
        times = [scale * (1_773_500_000_000 + 20 * row) for row in range(3000)]
        judge("0.02 for 20", walk("time", times.__getitem__, interval=0.02), burst_of, right)
        judge("20", walk("time", times.__getitem__), burst_of, right, may_refuse=False)
    answer = walk("time_us", lambda row: 1_773_500_000_000 + 20_000 * row)
    judge("µs since a boot", answer, burst_of, right, may_refuse=False)
    sum_up()
