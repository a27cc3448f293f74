"""Tables of packets sent and lost."""

import random

from cases.harness.case import UNSURE, finish, need, write
from cases.harness.commands import counted
from cases.harness.tables import (
    GROUP,
    ask,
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


@case("B243")
def test_a_late_poll_is_no_outage():
    """A late poll that took the next rows' packets must not turn those rows into an outage."""

    def walk(stall):
        """100 packets a second, of which 2 are lost."""
        sent = [100] * 100 + stall + [100] * 100
        file = write("walk.csv", ["sent,lost", *(f"{count},{count // 50}" for count in sent)])
        return fit(file, "counts"), lost_of, (sum(sent) // 50, sum(sent))

    control(*walk([0, 0, 300]))
    for stall in [200, 0], [300, 0, 0], [250, 0, 50], [400, 0, 0, 0]:
        judge(str(stall), *walk(stall), may_refuse=False)
    sum_up()


@case("B244")
def test_large_rows_do_not_make_up_for_missing_ones():
    """Rows of counts that are large by chance must not make up for the rows that are missing."""

    def walk(packets_in, missing, *options):
        counts = ((second, round(packets_in(second))) for second in range(600))
        rows = (
            f"{second},{count},{count // 100}" for second, count in counts if second not in missing
        )
        file = write("walk.csv", ["time,sent,lost", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost", *options)

    def percent(answer):
        return round(100 * answer["trace"]["mean_loss"])

    def is_near(got, right):
        return abs(got - right) <= 1

    draw = random.Random(2)
    scattered = range(5, 600, 12)
    control(walk(lambda second: 200, scattered, "--skips=time"), percent, 9)
    varying = walk(lambda second: draw.uniform(100, 300), scattered, "--skips=time")
    judge("a rate that varies by half, with skips", varying, percent, 9, is_near=is_near)
    busy = walk(lambda second: 300 if 200 <= second < 400 else 200, range(205, 395, 5))
    judge("a third of the walk is faster by half", busy, percent, 8, is_near=is_near)
    sum_up()


@case("B345")
def test_a_silence_counts_before_a_faster_stream():
    """A silence still counts if the bad rows after it come while the stream is a little faster."""
    SILENT, BAD = 3, 20

    def read(rate):
        rows = 100 * ["200,2"] + SILENT * ["0,0"] + BAD * [f"{rate},160"] + 100 * ["200,2"]
        return fit(write("a.csv", ["sent,lost", *rows]), "counts")

    def is_near(got, right):
        return abs(got[0] - right[0]) < 100

    for rate in 200, 230:
        right = 400 + 200 * SILENT + 160 * BAD, 200 * (200 + SILENT) + rate * BAD
        judge(f"{rate} a second", read(rate), lost_of, right, is_near=is_near)
    sum_up()


@case("B8")
def test_outages_do_not_cancel_where_only_sent_is_a_total():
    """Only `sent` is a running total, and the walk has a few outages. They must not cancel out."""

    def counts(every, *options):
        rows = (f"{100 * row},{80 if row % every == 5 else 0}" for row in range(1, 201))
        return fit(write("walk.csv", ["sent,lost", *rows]), "counts", *options)

    need(counts(10, "--totals")["status"] == 2, "the file with twenty outages is not refused")
    judge("five outages", counts(40), lost_of, (400, 20000))
    judge("five outages, with the key offered", counts(40, "--totals"), lost_of, (400, 20000))
    sum_up()


@case("B9")
def test_a_laps_sum_is_left_out_or_refused():
    """Each lap's sum stands above its rows. It must be left out, or refused."""
    LAP, SUM = ["100,1"] * 60, ["6000,60"]

    def counts(rows):
        return fit(write("walk.csv", ["sent,lost", *rows]), "counts")

    control(counts(3 * (LAP + SUM)), lost_of, (180, 18000))
    judge("sums above", counts(3 * (SUM + LAP)), lost_of, (180, 18000))
    sum_up()


@case("F3")
def test_the_replay_is_no_milder_than_the_walk():
    """The replay of counts must not be milder than the walk that they were counted from."""

    def scenario(trace, keys):
        return write(
            "s.toml",
            (
                f"budget = 2000\nsegments = 300\n{keys}\n[video]\nlayer_kbps = [1000]\n{GROUP}trace"
                f" = {trace}\n"
            ),
        )

    def walk(outage, every):
        """Twenty minutes at 250 packets a second. Outages of one length begin at any moment."""
        draw, flags = random.Random(1), [0] * 300_000
        for begin in range(0, len(flags), every):
            at = begin + draw.randrange(every // 2)
            flags[at : at + outage] = [1] * outage
        return flags

    PACKETS = '{ file = "t.txt", format = "1-is-lost", interval_ms = 4 }'
    COUNTS = '{ file = "c.csv", format = "counts", even_rows = true, interval_ms = 1000 }'
    for run, (name, flags, keys) in enumerate(
        [
            ("an outage of 1 s every 25 s", walk(250, 6250), ""),
            ("an outage of 0.6 s every 60 s, no spread", walk(150, 15000), "spread_ms = 0"),
        ]
    ):
        write("t.txt", flags)
        write(
            "c.csv",
            ["sent,lost"] + [f"250,{sum(flags[i:i + 250])}" for i in range(0, len(flags), 250)],
        )
        true, counted = ask("plan", scenario(PACKETS, keys)), ask("plan", scenario(COUNTS, keys))
        if true["status"] != 0 or counted["status"] not in (0, 3):
            finish(UNSURE, "a plan failed: " + true["stderr"][-200:] + counted["stderr"][-200:])
        if counted["min_budget"] is None:
            record(name, True, "no budget is enough for the counts")
            continue
        played = ask(
            "simulate",
            "s.toml",
            "--freeze",
            "--set",
            f"group.stand.trace={PACKETS}",
            "--set",
            f"budget={counted['min_budget']}",
            "--out",
            f"run{run}",
        )
        record(
            name,
            counted["min_budget"] >= 0.97 * true["min_budget"] and played["status"] == 0,
            (
                f"counts ask {counted['min_budget']} slots, the walk {true['min_budget']}; on the"
                f" walk that plan is {played['verdict']}, at {played['groups'][0]['share']:.2%}"
            ),
        )

    def longest(answer):
        return round(answer["trace"]["longest_outage_ms"])

    def lasts(got, right):
        return got >= 0.9 * right

    rows = ["sent,lost"] + ["250,0"] * 100 + ["130,130"] * 4 + ["250,0"] * 100
    judge(
        "four quiet rows lose all: longest outage in ms",
        fit(write("c.csv", rows), "counts"),
        longest,
        4000,
        is_near=lasts,
    )
    rows = ["received,lost"] + ["248,2"] * 135 + ["0,0"] * 30 + ["248,2"] * 135
    judge(
        "30 rows of nothing in mid-file: longest outage in ms",
        fit(write("c.csv", rows), "counts"),
        longest,
        30000,
        is_near=lasts,
    )
    sum_up()


@case("F4")
def test_a_negative_loss_takes_back_no_old_losses():
    """A negative loss must not take back losses from long before, nor take minutes to look for
    them.
    """
    # What a slow machine does in 20 s. `bench/run limits` has the time.
    MOST_INSTRUCTIONS = 20 * 10**9

    draw = random.Random(2)

    def work_for(rows, loss):
        """The table begins with an outage. After it, every second row has that loss."""
        table = (
            ["sent,lost"] + ["25,25"] * (rows // 51) + ["25,0", f"25,{loss}"] * (25 * rows // 51)
        )
        done, work = counted(
            "fit",
            write("c.csv", table),
            *"--format counts --interval-ms 10 --even-rows --surplus late".split(),
        )
        record(f"{rows:,} rows with {loss}", done.returncode in (0, 2), f"status {done.returncode}")
        return work

    def is_enough(got, right):
        return got[0] >= 0.95 * right[0] and got[1] == right[1]

    rows = ["sent,lost"] + ["250,3", "250,-1"] * 30
    judge(
        "a packet that is one row late",
        fit(write("c.csv", rows), "counts", "--surplus=late"),
        lost_of,
        (60, 15000),
        may_refuse=False,
    )
    rows = (
        ["sent,received"]
        + ["250,250"] * 10
        + ["250,0"] * 4
        + ["250,251", "250,251", "250,250"] * 500
    )
    judge(
        "an outage of 4 s, then 25 minutes with some duplicates",
        fit(write("c.csv", rows), "counts", "--totals=false", "--surplus=late"),
        lost_of,
        (1000, 378500),
        may_refuse=False,
        is_near=is_enough,
    )
    losses = [draw.randrange(15, 35) for _ in range(300)]
    rows = ["highest,lost"] + [f"{250 * (i + 1)},{gone}" for i, gone in enumerate(losses)]
    judge(
        "sent is a total and lost is not, with the offered --totals",
        fit(write("c.csv", rows), "counts", "--column", "sent=highest,lost=lost", "--totals"),
        lost_of,
        (sum(losses), 75000),
    )
    ratio = work_for(40_800, -1) / work_for(40_800, 1)
    record(
        "negative losses beside positive ones", ratio <= 1.5, f"{ratio:.2f} times the instructions"
    )
    if ratio <= 1.5:  # Otherwise this count would take many minutes.
        work = work_for(204_000, -1)
        record(
            "204,000 rows, half of them negative",
            work <= MOST_INSTRUCTIONS,
            f"{work:,} instructions",
        )
    sum_up()


@case("F5")
def test_a_summary_row_is_left_out_or_refused():
    """A summary row must be left out or refused, wherever it stands."""
    sizes = ladder(30)
    LAYERS, TOTAL = ["base", "mid", "top"], [sum(column) for column in zip(*sizes)]

    def line(*cells):
        return ",".join(map(str, cells))

    def read_sizes(rows):
        return plan_sizes(write("z.csv", ["name,base,mid,top"] + rows), LAYERS)

    body = [line(f"clip{i}", *row) for i, row in enumerate(sizes)]
    control(read_sizes(body), rates_of, kbps_of(sizes))
    judge(
        "sizes, then Total and Average",
        read_sizes(body + [line("Total", *TOTAL), line("Average", *(t // 30 for t in TOTAL))]),
        rates_of,
        kbps_of(sizes),
    )
    judge(
        "sizes, under their Total",
        read_sizes([line("Total", *TOTAL)] + body),
        rates_of,
        kbps_of(sizes),
    )
    half = [sum(column) for column in zip(*sizes[:15])]
    judge(
        "sizes, with a sum at half-time",
        read_sizes(body[:15] + [line("", *half)] + body[15:]),
        rates_of,
        kbps_of(sizes),
    )

    rows = ["sent,lost"] + ["250,5"] * 60 + ["0,0"] * 3 + ["1000,755"] + ["250,5"] * 56
    judge(
        "counts, with an outage that is counted late",
        fit(write("c.csv", rows), "counts"),
        lost_of,
        (1335, 30000),
        may_refuse=False,
    )
    rows = ["sent,lost"] + (["250,5"] * 60 + ["15000,300"]) * 2
    judge(
        "two runs of counts, each with its sum",
        fit(write("c.csv", rows), "counts"),
        lost_of,
        (600, 30000),
    )
    rows = ["interval,sent,lost"] + (
        [f"{i}.0-{i + 1}.0,250,5" for i in range(60)] + ["0.0-60.0,15000,300"]
    ) * 2
    judge(
        "the same, with intervals",
        fit(write("c.csv", rows), "counts", "--column", "sent=sent,lost=lost"),
        lost_of,
        (600, 30000),
    )
    sum_up()


@case("J244")
def test_a_row_that_counts_for_silent_ones_is_no_sum():
    """A row that counts what silent rows did not is no sum, even if it equals the rows before
    it.
    """

    def walk(before):
        rows = ["100,0"] * before + ["0,0"] * 4 + ["500,0"] + ["100,1"] * (25 - before)
        return fit(write("walk.csv", ["sent,lost", *rows]), "counts")

    control(walk(7), lost_of, (18, 3000))
    judge("after as many packets", walk(5), lost_of, (20, 3000), may_refuse=False)
    sum_up()


@case("J254")
def test_a_varying_rate_is_told_from_missing_and_doubled_rows():
    """Slow seconds of a varying rate are no missing rows, and doubled rows are no varying rate."""

    def flags(times, *options, interval=10):
        rows = (f"{time},{int(at % 50 == 7)}" for at, time in enumerate(times))
        file = write("walk.csv", ["time,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", *options, interval=interval), lost_of

    def is_near(got, right):
        return abs(got[0] - right[0]) < 100

    rates = [rate for rate in (60, 130, 80, 120) * 4 for _ in range(4)]
    seconds = [second for second, rate in enumerate(rates) for _ in range(rate)]
    control(*flags(at // 100 for at in range(6000)), (120, 6000))
    judge("whole seconds", *flags(seconds), (125, len(seconds)), may_refuse=False)
    holed = [second for second in seconds if not 30 <= second < 35]
    judge("  an outage", *flags(holed), None)
    judge("  with skips", *flags(holed, "--skips=time"), (615, 0), False, is_near)
    faster = [second for second in range(60) for _ in range(190 if second % 20 > 14 else 68)]
    judge("  where most seconds are slow", *flags(at for at in faster if not 22 < at < 26), None)
    doubled = [5 * at for at in range(5000) for _ in range(1 + (2500 < at < 3500))]
    judge("doubled rows", *flags(doubled, interval=4.5), None)
    sum_up()


@case("J258")
def test_a_late_poll_is_no_outage_where_the_rate_varies():
    """A late poll must be no outage where the rate varies."""

    def walk(stall, *options):
        sent = [100, 300, 150, 250] * 25 + stall + [200, 100, 300, 200] * 25
        file = write("walk.csv", ["sent,lost", *(f"{count},{count // 50}" for count in sent)])
        return fit(file, "counts", *options), lost_of, (sum(sent) // 50, sum(sent))

    control(*walk([0, 0, 600]))
    judge("three quiet seconds in one poll", walk([0, 0, 400])[0], lost_of, None)
    judge("with the key", *walk([0, 0, 400], "--late-polls"), may_refuse=False)
    for stall, key in ([0, 0, 400], "--late-polls=false"), ([0, 0, 0, 200], "--late-polls"):
        answer, _, logged = walk(stall, key)
        judge(f"an outage, {key}", answer, lost_of, logged, may_refuse=False, is_near=tuple.__gt__)
    sum_up()


@case("J347")
def test_late_packets_do_not_stay_lost():
    """Packets that were only late must not stay lost where some are late at the end of every
    row.
    """

    def walk(rows_late, *options):
        losses = [50] + [0] * 9 + ([2] + [0] * rows_late + [-2]) * 20
        file = write("walk.csv", ["sent,lost", *(f"200,{lost}" for lost in losses)])
        return fit(file, "counts", *options), lost_of, (50, 200 * len(losses))

    control(*walk(1, "--surplus=late"))
    judge("two are late for three rows", walk(3)[0], lost_of, None)
    judge("with the key", *walk(3, "--surplus=late"), may_refuse=False)
    totals = write("totals.csv", ["sent,lost", *(f"{200 * n},{n % 2 * 2}" for n in range(1, 61))])
    answer = fit(totals, "counts", "--totals", "--surplus=late")
    judge("totals that lose nothing", answer, lost_of, (0, 12000), may_refuse=False)
    sum_up()


@case("L52")
def test_a_row_that_makes_up_for_others_keeps_the_walks_length():
    """Where a row of counts makes up for missing rows, the walk and its outages keep their
    length.
    """
    RIGHT = 300, 4000

    def walk(*options, silent_rows=False):
        """100 packets a second, and an outage of 4 s in every 10. The totals are those of RFC
        3550.
        """
        rows, received = ["time,expected,received"], 0
        for second in range(300):
            if not 3 <= second % 10 < 7:
                received += 100
                expected = 100 * (second + 1)
            elif not silent_rows:
                continue
            rows.append(f"14:{second // 60:02}:{second % 60:02},{expected},{received}")
        columns = "--column=sent=expected,received=received"
        return fit(write("walk.csv", rows), "counts", columns, "--totals", *options)

    def lengths_of(answer):
        return round(answer["trace"]["seconds"]), round(answer["trace"]["longest_outage_ms"])

    def is_near(got, right):
        return all(abs(one - other) <= other / 50 for one, other in zip(got, right))

    control(walk(silent_rows=True), lengths_of, RIGHT)
    judge("no rows in an outage", walk(), lengths_of, RIGHT, is_near=is_near)
    judge("with skips", walk("--skips=time"), lengths_of, RIGHT, may_refuse=False, is_near=is_near)
    sum_up()


@case("L58")
def test_totals_after_missed_polls_are_no_summary():
    """A row of running totals that makes up for missed polls is no summary of the rows before
    it.
    """
    RIGHT = 300, 30_000

    def walk(missed, *options):
        """Each second loses one packet of 100, and two polls in a row are missing."""
        kept = (second for second in range(300) if second not in (missed, missed + 1))
        rows = (f"{second},{100 * (second + 1)},{second + 1}" for second in kept)
        file = write("walk.csv", ["time,sent,lost", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost", "--totals", *options)

    control(walk(10), lost_of, RIGHT)
    for missed in 3, 294:
        judge(f"from second {missed}", walk(missed), lost_of, RIGHT, may_refuse=False)
        judge(f"from second {missed}, with skips", walk(missed, "--skips=time"), lost_of, RIGHT)
    sum_up()


@case("L72")
def test_an_outage_lasts_as_long_as_its_rows_where_the_rate_changes():
    """Counts of a stream whose rate changes: an outage must last no less than its rows did."""

    def outage_of(answer):
        return round(answer["trace"]["longest_outage_ms"])

    def read(rates, lost):
        rows = (f"{at},{sent},{round(sent * lost.get(at, 0))}" for at, sent in enumerate(rates))
        file = write("walk.csv", ["time,sent,lost", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost")

    def is_cautious(got, right):
        return got >= 0.95 * right

    DEAD = {100: 1, 101: 1, 102: 1}
    control(read([500] * 600, DEAD), outage_of, 3000)
    judge(
        "slow at first", read([100] * 300 + [500] * 300, DEAD), outage_of, 3000, is_near=is_cautious
    )
    FADES = dict.fromkeys(range(300, 360, 3), 0.45)
    control(read([500] * 600, FADES), outage_of, 450)
    dip = [500] * 300 + [100] * 60 + [500] * 240
    judge("slow where reception is poor", read(dip, FADES), outage_of, 450, is_near=is_cautious)
    sum_up()


@case("L74")
def test_rows_marked_as_dead_are_not_free_of_loss():
    """Rows of counts that are marked as dead must not be read as rows without loss."""
    DEAD = range(100, 103)

    def outage_of(answer):
        return round(answer["trace"]["longest_outage_ms"])

    def read(heading, usual, dead):
        rows = (f"{at},500,{dead if at in DEAD else usual}" for at in range(400))
        file = write("walk.csv", [f"time,sent,{heading}", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost")

    control(read("lost", 0, 500), outage_of, 3000)
    judge("-1 for no report", read("lost", 0, -1), outage_of, 3000)
    judge("a status beside 0", read("lost,status", "0,ok", "0,timeout"), outage_of, 3000)
    sum_up()
