"""Rows that a log lacks are an outage of just that length."""

import random
import re
import subprocess
from pathlib import Path

from cases.harness.case import write
from cases.harness.tables import (
    control,
    fit,
    judge,
    ladder,
    lost_of,
    one_in_ten,
    plan_sizes,
    rates_of,
    sum_up,
)
from cases.marks import case


@case("B2")
def test_skips_gives_exactly_the_missing_rows():
    """With exact times, `skips` must give exactly the rows that are missing."""
    PACKETS = 6000

    def flags(lost):
        rows = (f"{packet * 0.02:.2f},1" for packet in range(PACKETS) if packet not in lost)
        return fit(
            write("walk.csv", ["time,ok", *rows]), "0-is-lost", "--column=ok", "--skips=time"
        )

    control(flags(range(5, PACKETS, 10)), lost_of, (600, PACKETS))
    for count in 600, 1200, 1800, 2400:
        lost = set(random.Random(1).sample(range(5, PACKETS - 5), count))
        judge(f"{count} missing", flags(lost), lost_of, (count, PACKETS), may_refuse=False)
    sum_up()


@case("B140")
def test_recurring_outages_are_no_pauses_between_bursts():
    """Recurring outages beside a column of numbers must not pass for pauses between bursts."""
    LOST = one_in_ten(6000)

    def outages(count):
        """One of about 2 s every 6 s."""
        draw = random.Random(1)
        starts = range(100, 100 + 290 * count, 290)
        return {row for start in starts for row in range(start, start + draw.randint(90, 110))}

    def walk(heading, cell, gone, *options):
        rows = (f"{cell(row)},{int(row in LOST)}" for row in range(6000) if row not in gone)
        return fit(
            write("walk.csv", [f"{heading},lost", *rows]), "1-is-lost", "--column=2", *options
        )

    control(walk("seq", str, outages(3), "--skips=1"), lost_of, (len(LOST | outages(3)), 6000))
    gone = outages(20)
    right = len(LOST | gone), 6000
    for heading, cell in (
        ("seq", str),
        ("rtp.timestamp", lambda row: 5555 + 1800 * row),
        ("time", lambda row: f"{46085.6 + row * 0.02 / 86400:.10f}"),
    ):
        judge(heading, walk(heading, cell, gone), lost_of, None)
        judge(
            "  with skips", walk(heading, cell, gone, "--skips=1"), lost_of, right, may_refuse=False
        )
    sum_up()


@case("B241")
def test_short_fades_count_beside_jittery_times():
    """`skips` must count the short fades beside arrival times that jitter, or refuse."""
    SENT = 15_000

    def walk(jitter_s):
        """Every 10 ms, in order. Each 30 packets, a fade leaves 5 without a row."""
        draw = random.Random(1)
        rows, time = [], 0
        for at in range(SENT):
            time = max(time, at / 100 + draw.expovariate(1 / jitter_s))
            if not 10 <= at % 30 < 15:
                rows.append(f"{time:.6f},{int(at % 30 == 7)}")
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", "--skips=time", interval=10)

    def percent(answer):
        return round(100 * answer["trace"]["mean_loss"])

    control(walk(0.001), percent, 20)
    for jitter_ms in 10, 20:
        answer = walk(jitter_ms / 1000)
        judge(
            f"{jitter_ms} ms", answer, percent, 20, is_near=lambda got, right: abs(got - right) < 3
        )
    sum_up()


@case("B242")
def test_jitter_skips_no_rows():
    """Arrival times that jitter by half an interval must not make a whole file seem to skip
    rows.
    """
    SENT = 15_000

    def walk(jitter_s, *options):
        """Every 10 ms, in order, and with a row for each packet."""
        draw = random.Random(1)
        rows, time = [], 0
        for at in range(SENT):
            time = max(time, at / 100 + draw.expovariate(1 / jitter_s))
            rows.append(f"{time:.6f},{int(at % 50 == 7)}")
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options, interval=10), lost_of, (300, SENT)

    control(*walk(0.001))
    for jitter_ms in 3, 4, 5, 7:
        judge(f"{jitter_ms} ms", *walk(jitter_ms / 1000), may_refuse=False)
        judge("  with skips", *walk(jitter_ms / 1000, "--skips=time"))
    sum_up()


@case("F2")
def test_a_file_with_missing_or_doubled_rows_is_not_whole():
    """An unread column of times or numbers shows that rows are missing, or doubled. The file
    must not be read as whole.
    """
    draw, lost, sizes = random.Random(2), one_in_ten(3000), ladder(30)
    NAMED = ["--column", "sent=sent,lost=lost"]

    def is_enough(got, right):
        return got[0] >= 0.95 * right[0] and abs(got[1] - right[1]) <= 0.02 * right[1]

    rows = ["time,sent,lost"] + [f"{i + draw.uniform(0, .05):.3f},250,2" for i in range(300)]
    judge(
        "counts, with times that only jitter",
        fit(write("t.csv", rows), "counts", *NAMED),
        lost_of,
        (600, 75000),
        may_refuse=False,
    )
    rows = ["time,lost"] + [
        f"{i / 50 + draw.uniform(0, .004):.4f},{int(i in lost)}" for i in range(3000)
    ]
    judge(
        "flags, with times that only jitter",
        fit(write("t.csv", rows), "1-is-lost", "--column", "lost"),
        lost_of,
        (300, 3000),
        may_refuse=False,
    )
    rows = ["time,sent,lost"] + [
        f"{i + 10 * (i >= 100)},{'2750,2502' if i == 100 else '250,2'}" for i in range(290)
    ]
    judge(
        "counts, with a skip that its row makes up for",
        fit(write("t.csv", rows), "counts", *NAMED),
        lost_of,
        (3080, 75000),
        may_refuse=False,
    )

    rows = ["time,sent,lost"] + [f"{i},250,2" for i in range(300) if not 100 <= i < 130]
    judge(
        "counts, no row for 30 s",
        fit(write("t.csv", rows), "counts", *NAMED),
        lost_of,
        (8040, 75000),
        is_near=is_enough,
    )
    rows = ["time,seat,sent,lost"] + [
        f"{i},{seat},250,{gone}" for i in range(300) for seat, gone in (("a", 2), ("b", 100))
    ]
    judge(
        "counts, each time twice for two seats",
        fit(write("t.csv", rows), "counts", *NAMED),
        lost_of,
        None,
    )
    rows = ["time,lost"] + [f"{i / 50:.2f},0" for i in range(3000) if not 1000 <= i < 1300]
    judge(
        "flags, no row for 6 s",
        fit(write("t.csv", rows), "1-is-lost", "--column", "lost"),
        lost_of,
        (300, 3000),
        is_near=is_enough,
    )

    # The user names the wrong column. It shows no loss, while the one beside it counts by ones and
    # skips.
    got = [i for i in range(3000) if i not in lost]
    rows = ["seq,duplicate"] + [f"{i},False" for i in got]
    judge(
        "flags of another thing, beside numbers that skip",
        fit(write("t.csv", rows), "1-is-lost", "--column", "duplicate"),
        lost_of,
        (300, 3000),
    )
    rows = ["No.,seq"] + [f"{row + 1},{5000 + i}" for row, i in enumerate(got)]
    judge(
        "frame numbers, beside numbers that skip",
        fit(write("t.csv", rows), "received-seq", "--column", "No.", f"--sent={len(got)}"),
        lost_of,
        (300, 3000),
    )

    rows = ["time,base,mid,top"] + [
        ",".join(map(str, [i, *row])) for i, row in enumerate(sizes) if not 10 <= i < 20
    ]
    judge(
        "sizes, ten segments missing",
        plan_sizes(write("z.csv", rows), ["base", "mid", "top"]),
        rates_of,
        None,
    )
    rows = ["seg,layer,bytes"] + [
        f"{i},{layer},{size}" for i, row in enumerate(sizes) for layer, size in enumerate(row)
    ]
    judge(
        "sizes, a row for each layer", plan_sizes(write("z.csv", rows), ["bytes"]), rates_of, None
    )
    sum_up()


@case("J240")
def test_only_the_outage_of_an_uneven_sender_shows():
    """Beside the times of a sender that is uneven, an outage must show, and nothing else."""
    draw = random.Random(1)

    def at_random():
        time = 0
        while (time := time + draw.expovariate(100)) < 60:
            yield time

    def bursts_of_one_time():
        for burst in range(600):
            yield from [burst / 10] * round((7, 14)[burst // 30 % 2] * draw.uniform(0.5, 1.5))

    def outage_s(answer):
        return round(answer["trace"]["longest_outage_ms"] / 1000)

    def walk(times, *options):
        rows = (f"{time:.3f},{int(row % 50 == 7)}" for row, time in enumerate(times))
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options, interval=10)

    for sender in at_random, bursts_of_one_time:
        whole = list(sender())
        holed = [time for time in whole if not 30 <= time < 33]
        judge(sender.__name__, walk(whole), outage_s, 0, may_refuse=False)
        judge("  with an outage", walk(holed), outage_s, 3)
        judge("  and skips", walk(holed, "--skips=time"), outage_s, 3, may_refuse=False)
    sum_up()


@case("J241")
def test_an_outage_keeps_its_length_beside_slow_bursts():
    """`skips` must give an outage its length, also beside slow bursts or parts of seconds."""

    def walk(clock, packets, outage):
        rows = (f"{clock(packet)},0" for packet in packets if packet not in outage)
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", "--skips=time")

    bursts = walk(lambda packet: 1000 * (packet // 50) + packet % 50, range(1000), range(550, 650))
    judge("a burst a second", bursts, lost_of, (100, 1000), may_refuse=False)
    seconds = walk(lambda packet: f"12:04:{packet // 50:02}", range(13, 2513), range(458, 1958))
    judge("whole seconds", seconds, lost_of, (1500, 2500), may_refuse=False)
    sum_up()


@case("J256")
def test_skips_gives_an_outage_its_length():
    """The key skips must give an outage its length."""

    def flags(times, *options, interval=10):
        rows = (f"{time},{int(at % 50 == 7)}" for at, time in enumerate(times))
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options, interval=interval), lost_of

    def is_near(got, right):
        return abs(got[1] - right[1]) <= 100

    def frames(lost):
        """Three a second. Every 25th is a key frame of six times the mean."""
        sizes = (600 if at % 25 == 0 else 79 for at in range(200))
        return [
            round(at / 3, 3) for at, size in enumerate(sizes) if at not in lost for _ in range(size)
        ]

    control(*flags(at / 100 for at in range(5000)), (100, 5000))
    answer = flags(frames(range(90, 100)), "--skips=time", interval=3.45)
    judge(
        "a key frame follows",
        *answer,
        (0, len(frames([]))),
        False,
        lambda got, right: got[1] > right[1] - 300,
    )
    slow = (at * 11 // 1000 for at in range(5000) if not 2000 <= at < 2300)
    judge("a sender that is a tenth slow", *flags(slow, "--skips=time"), (0, 5000), True, is_near)
    packed = (300 + at // 20 + 100 * (at >= 940) - at // 940 for at in range(1100))
    judge("346 and 446", *flags(packed, "--skips=time", interval=50), (0, 2280), True, is_near)
    sum_up()


@case("J257")
def test_an_uneven_senders_whole_file_is_read():
    """A frame without rows may be empty or lost. The refusal's two keys must each give their
    value.
    """

    def flags(times, *options, interval=10):
        rows = (f"{time},{int(at % 50 == 7)}" for at, time in enumerate(times))
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options, interval=interval), lost_of

    draw = random.Random(1)
    control(*flags(at / 100 for at in range(5000)), (100, 5000))
    sizes = [0 if at % 97 == 50 else draw.choice([1, 2, 2, 3]) for at in range(2500)]
    times = [round(at / 25, 3) for at, size in enumerate(sizes) for _ in range(size)]
    lost = len(range(7, len(times), 50))
    judge("frames without a packet", *flags(times, interval=20), None)
    judge("  were empty", *flags(times, "--where=1=!none", interval=20), (lost, len(times)), False)
    more = 2 * sizes.count(0)
    judge(
        "  were lost",
        *flags(times, "--skips=1", interval=20),
        (lost + more, len(times) + more),
        False,
    )
    sum_up()


@case("L40")
def test_arrivals_in_bursts_gain_no_losses():
    """A capture whose packets arrive in bursts must be read, as in 0.4.0, and never gain losses."""
    LOST = one_in_ten(6000)
    RIGHT = 600, 6000

    def capture(burst, *options):
        """A packet every 10 ms on average. Those of one burst are 0.3 ms apart."""
        times = ((seq - seq % burst) * 0.01 + seq % burst * 0.0003 for seq in range(6000))
        rows = (f"{time:.6f},{seq}" for seq, time in enumerate(times) if seq not in LOST)
        file = write("walk.csv", ["frame.time_relative,rtp.seq", *rows])
        return fit(file, "received-seq", "--column=rtp.seq", *options, interval=10)

    control(capture(1), lost_of, RIGHT)
    for name, burst in (
        ("a video frame", 4),
        ("a Wi-Fi beacon", 10),
        ("an LTE broadcast period", 32),
    ):
        answer = capture(burst)
        judge(f"a burst for {name}", answer, lost_of, RIGHT, may_refuse=False)
        if "--skips" in answer["stderr"]:
            judge("  with the key offered", capture(burst, "--skips=1"), lost_of, RIGHT)
    sum_up()


@case("L71")
def test_rows_out_of_order_are_sorted_or_refused():
    """Rows that are out of order must be refused, or put in order, where a column shows it."""
    draw = random.Random(1)

    def outage_of(answer):
        return round(answer["trace"]["longest_outage_ms"])

    def flags(rows):
        lines = (f"{at},{at * 0.02:.2f},{id},{int(7000 <= at < 7150)}" for at, id in rows)
        return fit(write("flags.csv", ["seq,time,id,lost", *lines]), "1-is-lost", "--column=lost")

    def counts(rows, *options):
        file = write("counts.csv", ["time,sent,lost", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost", *options)

    rows = [(at, f"x{draw.getrandbits(64):016x}") for at in range(15_000)]
    control(flags(rows), outage_of, 3000)
    judge(
        "flags in the order of their keys", flags(sorted(rows, key=lambda r: r[1])), outage_of, 3000
    )

    rows = [f"{at},100,{100 if 100 <= at < 103 else 0}" for at in range(400)]
    control(counts(rows), outage_of, 3000)
    judge("counts in no order", counts(draw.sample(rows, len(rows))), outage_of, 3000)

    rows = [f"{at},{100 * (at + 1)},{100 * min(3, max(0, at - 99))}" for at in range(400)]
    control(counts(rows, "--totals"), outage_of, 3000)
    judge("totals, the newest first", counts(rows[::-1]), outage_of, 3000)
    sum_up()


@case("K16")
def test_the_manuals_recipes_keep_an_outage_whole():
    """The manual's recipes must keep an outage whole, also of ping's own link and at a walk's
    end.
    """
    MANUAL = (Path(__file__).resolve().parents[3] / "docs/traces.md").read_text()

    def follow(tool):
        """Runs the recipe but for the tool itself, and reads walk.txt with the keys it prints."""
        blocks = re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL)
        recipe = next(block for block in blocks if re.search(f"^{tool} ", block, re.MULTILINE))
        script = re.sub(f"(?m)^{tool} .*", ":", recipe)
        printed = subprocess.run(["sh", "-ec", script], check=True, capture_output=True, text=True)
        keys = dict(re.findall(r"(\w+) = ([\d.]+)", printed.stdout))
        interval = keys.pop("interval_ms", 10)
        options = [f"--{key}={value}" for key, value in keys.items()]
        return fit("walk.txt", "received-seq", *options, interval=interval)

    def reply(number):
        """The link is down for 400 requests, and the last 100 of them wait in a queue for it."""
        wait = 20 * (1400 - number) + 1 if 1300 <= number < 1400 else 0.35
        return f"64 bytes from 192.0.2.1: icmp_seq={number} ttl=64 time={wait} ms"

    replies = [reply(number) for number in range(1, 3001) if not 1000 <= number < 1300]
    write("ping.log", [*replies, "3000 packets transmitted, 2700 received, 10% loss, time 59980ms"])
    judge(
        "ping, with its link down for 8 s",
        follow("ping"),
        lambda answer: answer["trace"]["longest_outage_ms"],
        8000,
        may_refuse=False,
        is_near=lambda got, right: abs(got - right) <= 100,
    )
    write("walk.txt", range(21000, 46000))
    judge(
        "tshark, with 50 s of 300 dead", follow("tshark"), lost_of, (5000, 30000), may_refuse=False
    )
    sum_up()


@case("M106")
def test_a_slow_spell_is_no_missing_rows():
    """A slow spell and a fade give one file. It is refused, and each has a key that reads it."""
    rates = [20 if 50 <= second < 58 else 50 for second in range(120)]
    rows = [f"{second},0" for second, rate in enumerate(rates) for _ in range(rate)]
    walk = write("walk.csv", ["time,lost", *rows]), "1-is-lost", "--column=lost"
    judge("20 rows a second for 8 s", fit(*walk), lost_of, None)
    judge("a slow spell", fit(*walk, "--where=time=!none"), lost_of, (0, 5760), may_refuse=False)
    judge("a fade", fit(*walk, "--skips=time"), lost_of, (240, 6000), may_refuse=False)
    sum_up()
