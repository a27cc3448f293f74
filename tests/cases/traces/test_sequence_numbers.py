"""Sequence numbers give the losses, also where they come round."""

from cases.harness.case import write
from cases.harness.tables import control, fit, judge, lost_of, one_in_ten, record, sum_up
from cases.marks import case


@case("B141")
def test_rows_with_no_number_are_no_lost_packets():
    """Rows without a sequence number, before or after the stream, must not become lost packets."""
    OUTAGE = range(2000, 2300)
    RIGHT = 300, 6000

    def capture(rejoining):
        """Other frames come before and after the stream, and when the phone joins the network
        again.
        """
        rows = [f"{row * 0.01:.4f}," for row in range(200)]
        for seq in range(6000):
            if seq not in OUTAGE:
                rows.append(f"{2 + seq * 0.01:.4f},{seq}")
            elif seq >= OUTAGE.stop - rejoining:
                rows.append(f"{2 + seq * 0.01:.4f},")
        rows += [f"{62 + row * 0.01:.4f}," for row in range(150)]
        file = write("walk.csv", ["frame.time_relative,rtp.seq", *rows])
        return fit(file, "received-seq", "--column=rtp.seq", interval=10)

    control(capture(0), lost_of, RIGHT)
    judge("four frames of a handshake in the outage", capture(4), lost_of, RIGHT)

    rows = ["time,event,seq", *["0,config,"] * 12]
    for seq in range(6000):
        if seq % 100 not in range(50, 55):
            rows.append(f"{seq * 0.01:.2f},rx,{seq}")
        elif seq % 100 == 54:
            rows.append(f"{seq * 0.01:.2f},gap,")
    file = write("log.csv", rows + ["60,stats,"] * 20)
    answer = fit(file, "received-seq", "--column=seq", "--where=event=rx", interval=10)
    judge("a log of events", answer, lost_of, RIGHT)
    sum_up()


@case("F9")
def test_edges_and_wraps_neither_add_nor_hide_losses():
    """Packets that were never sent are counted as lost, or lost ones vanish, at the edges of a
    file and at wraps.
    """
    lost = one_in_ten(3000)

    def read(files, *options):
        return fit(files, "received-seq", *options)

    def pieces(prefix, length):
        return [
            write(
                f"{prefix}{at // length + 1}.txt",
                [i + 1 for i in range(at, at + length) if i not in lost],
            )
            for at in range(0, 3000, length)
        ]

    thirds = pieces("walk", 1000)
    control(read(thirds, "--joined"), lost_of, (300, 3000))
    judge("--joined --first 1", read(thirds, "--joined", "--first", 1), lost_of, (300, 3000))
    judge(
        "--joined --first 1 --sent 1000",
        read(thirds, "--joined", "--first", 1, "--sent", 1000),
        lost_of,
        (300, 3000),
    )
    judge(
        "twelve pieces in a shell's order",
        read(sorted(pieces("part", 250)), "--joined"),
        lost_of,
        (300, 3000),
    )
    judge(
        "a first number 2,000 from its neighbour",
        read(write("t.txt", [0] + [2000 + i for i in range(3000) if i not in lost])),
        lost_of,
        (300, 3000),
    )
    judge(
        "8 bits, the first nine lost across the wrap",
        read(
            write("t.txt", [(250 + i) % 256 for i in range(9, 3000)]),
            "--first",
            250,
            "--sent",
            3000,
            "--wrap-bits",
            8,
        ),
        lost_of,
        (9, 3000),
    )
    judge(
        "a count from 0 to 249, with the offered --wrap-bits 8",
        read(write("t.txt", [i % 250 for i in range(3000)]), "--wrap-bits", 8),
        lost_of,
        (0, 3000),
    )
    judge(
        "numbers wider than --wrap-bits 8",
        read(write("t.txt", [i for i in range(3000) if not 1000 <= i < 1300]), "--wrap-bits", 8),
        lost_of,
        (300, 3000),
    )
    alive, dead = write("c1.csv", ["sent,lost"] + ["250,5"] * 10), write("c2.csv", ["sent,lost"])
    judge(
        "counts, with a dead piece of 10 s",
        fit([alive, dead, alive], "counts", "--joined", "--sent", 2500),
        lost_of,
        (2600, 7500),
    )
    sum_up()


@case("J253")
def test_an_rtp_capture_with_a_long_outage_is_read():
    """RTP's timestamps and an outage of nearly a turn must not get a sound capture refused."""

    def outage(length):
        numbers = (
            str((100 + at) % 65_536) for at in range(70_000) if not 2000 <= at < 2000 + length
        )
        answer = fit(write("walk.txt", list(numbers)), "received-seq", "--sent=70000", interval=1)
        return answer, lost_of, (length, 70_000)

    control(*outage(64_000))
    for length in 65_000, 65_500:
        judge(f"{length} lost", *outage(length), may_refuse=False)
    frames = [
        frame for frame in range(300) for _ in range(60 if frame == 0 else 2 + frame * frame % 5)
    ]
    rows = (f"{at + 1},{3000 * frame}" for at, frame in enumerate(frames) if at != 500)
    answer = fit(write("walk.csv", ["rtp.seq,rtp.timestamp", *rows]), "received-seq", "--column=1")
    judge("rtp.timestamp", answer, lost_of, (1, len(frames)), may_refuse=False)
    sum_up()


@case("J247")
def test_the_refusal_of_a_narrow_counter_names_the_keys():
    """The refusal of a narrow counter's long outage must name the keys that are lacking."""
    file = write("t.csv", [str(at % 4096) for at in range(9000) if not 1900 <= at < 4200])
    control(fit(file, "received-seq", "--wrap-bits=12", "--sent=9000"), lost_of, (2300, 9000))
    error = fit(file, "received-seq", "--sent=9000")["error"]
    record("without a width", "wrap_bits = 12" in error, error)
    error = fit(file, "received-seq", "--wrap-bits=12")["error"]
    record("with one", "`sent`" in error and "wrap_bits" not in error, error)
    sum_up()


@case("J259")
def test_an_outage_just_short_of_a_turn_keeps_its_length():
    """An outage must keep its length where it is just short of a turn of the sequence numbers."""

    def walk(length):
        numbers = (str((5 + at) % 256) for at in range(1500) if not 700 <= at < 700 + length)
        answer = fit(
            write("walk.txt", list(numbers)), "received-seq", "--sent=1500", "--wrap-bits=8"
        )
        return answer, lost_of, (length, 1500)

    control(*walk(200))
    judge("250 of a turn of 256", *walk(250))
    sum_up()


@case("K13")
def test_an_outage_hides_no_turn_of_a_narrow_counter():
    """An outage must not hide whole turns of a narrow counter."""
    walk = write("t.txt", (packet % 256 for packet in range(30000) if not 10000 <= packet < 10300))

    def longest(answer):
        return answer["trace"]["longest_outage_ms"]

    alone = fit(walk, "received-seq", "--wrap-bits", 8)
    judge("300 in a row, at 8 bits", alone, longest, 6000)
    record("a refusal names the key", alone["status"] == 0 or "`sent`" in alone["error"], "sent")
    answer = fit(walk, "received-seq", "--wrap-bits", 8, "--sent", 30000)
    judge("with the key that the refusal offers", answer, longest, 6000, may_refuse=False)
    sum_up()


@case("K15")
def test_a_sender_that_restarts_ahead_has_lost_nothing():
    """A sender that starts again a little ahead has lost nothing."""
    before, after = range(15000), range(17000, 32000)
    walk = write("t.txt", [*before, *after])
    judge("the numbers alone", fit(walk, "received-seq"), lost_of, (0, 30000))
    judge("with `sent`", fit(walk, "received-seq", "--sent", 30000), lost_of, (0, 30000))
    for key in "--restarts=false", "--sent=32000":
        judge(key, fit(walk, "received-seq", key), lost_of, (2000, 32000), may_refuse=False)
    pieces = [write("a.txt", before), write("b.txt", after)]
    answer = fit(pieces, "received-seq", "--joined", "--restarts")
    judge("split there", answer, lost_of, (0, 30000), may_refuse=False)
    sum_up()


@case("L50")
def test_an_outage_over_a_turn_of_16_bits_stays_whole():
    """An outage that hides a turn of 16 bits must stay whole, wherever the numbers start."""
    SENT = 200_000  # 80 s at 2,500 packets a second.
    OUTAGE = range(50_000, 150_000)
    RIGHT = len(OUTAGE), 40_000

    def walk(start, *options, timed=False):
        rows = (
            (f"{at / 2500:.4f}," if timed else "") + str((start + at) % 65536)
            for at in range(SENT)
            if at not in OUTAGE
        )
        file = write("walk.csv", ["time,seq" if timed else "seq", *rows])
        return fit(file, "received-seq", "--column=seq", f"--sent={SENT}", *options, interval=0.4)

    def outage_of(answer):
        return answer["trace"]["lost"], round(answer["trace"]["longest_outage_ms"])

    control(walk(0), outage_of, RIGHT)
    for start in 1234, 40_000:
        judge(f"from {start}", walk(start), outage_of, RIGHT)
        with_skips = walk(start, "--skips=time", timed=True)
        judge(f"from {start}, with skips", with_skips, outage_of, RIGHT, may_refuse=False)
    sum_up()


@case("L51")
def test_a_coarse_time_does_not_vouch_for_a_narrow_counter():
    """A coarse time must not vouch for a narrow counter whose whole turns it cannot show."""

    def walk(clock, bits, interval, sent, outage, *options):
        """Four outages, each a little longer than a turn."""
        lost = {first + at for first in range(10_000, 80_000, 20_130) for at in range(outage)}
        rows = (
            f"{clock(0.3 + at * interval / 1000)},{(at + 3) % 2**bits}"
            for at in range(sent)
            if at not in lost
        )
        file = write("walk.csv", ["time,seq", *rows])
        options = "--column=seq", f"--wrap-bits={bits}", *options
        answer = fit(file, "received-seq", *options, interval=interval)
        return answer, lost_of, (len(lost), sent)

    def minutes(seconds):
        return f"1/6/2027 14:{seconds // 60:02.0f}"

    control(*walk(int, 10, 0.4, 90_000, 1000 // 2, "--short-outages"))
    judge("10 bits at 2,500 a second, whole seconds", *walk(int, 10, 0.4, 90_000, 1100))
    judge("8 bits at 1,000 a second, whole seconds", *walk(int, 8, 1, 90_000, 520))
    judge("10 bits at 100 a second, a spreadsheet's minutes", *walk(minutes, 10, 10, 90_000, 1100))
    sum_up()
