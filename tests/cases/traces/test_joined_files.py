"""A walk that was cut into pieces reads as the whole walk."""

import datetime

from cases.harness.case import write
from cases.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up
from cases.marks import case


@case("B146")
def test_pieces_may_part_between_two_bursts():
    """Joined pieces of a capture in bursts must be read, also if they part between two bursts."""
    LOST = one_in_ten(6000)
    RIGHT = 600, 6000

    def piece(name, numbers):
        rows = (
            f"{1772633407 + seq // 10 * 0.1 + seq % 10 * 0.0003:.6f},{seq}"
            for seq in numbers
            if seq not in LOST
        )
        return write(name, ["frame.time_epoch,rtp.seq", *rows])

    def capture(cut, *options):
        files = [piece("walk1.csv", range(cut)), piece("walk2.csv", range(cut, 6000))]
        return fit(files, "received-seq", "--column=rtp.seq", "--joined", *options, interval=10)

    control(capture(3005), lost_of, RIGHT)
    judge("parted in a pause", capture(3000), lost_of, RIGHT, may_refuse=False)
    judge("  with the key offered", capture(3000, "--skips=1"), lost_of, RIGHT)
    sum_up()


@case("B245")
def test_a_first_outage_is_not_copied_to_each_join():
    """A walk that begins in a short outage must not get a copy of that outage at each join."""
    SENT = 6000

    def walk(outage):
        """Four pieces, which lose nothing but these packets."""
        pieces = (range(piece * SENT, (piece + 1) * SENT) for piece in range(4))
        files = [
            write(f"walk{number}.txt", [str(40_000 + at) for at in piece if at not in outage])
            for number, piece in enumerate(pieces)
        ]
        answer = fit(files, "received-seq", "--joined", f"--sent={SENT}")
        return answer, lost_of, (len(outage), 4 * SENT)

    control(*walk(range(1000, 1090)))
    for length in 5, 90:
        judge(f"the first {length} lost", *walk(range(length)))
    sum_up()


@case("B246")
def test_an_outage_across_a_join_stays_whole_with_a_narrow_counter():
    """An outage across a join must stay whole where a narrow counter begins just above 0."""
    SENT = 6000
    OUTAGE = range(5955, 6655)

    def walk(first, bits):
        pieces = (range(piece * SENT, (piece + 1) * SENT) for piece in range(3))
        files = [
            write(
                f"walk{number}.txt",
                [str((first + at) % 2**bits) for at in piece if at not in OUTAGE],
            )
            for number, piece in enumerate(pieces)
        ]
        return fit(files, "received-seq", "--joined", f"--sent={SENT}", f"--wrap-bits={bits}")

    def outage_ms(answer):
        return round(answer["trace"]["longest_outage_ms"])

    control(walk(100, 8), outage_ms, 14_000)
    for first, bits in (1, 8), (20, 8), (1, 9):
        judge(f"{bits} bits from {first}", walk(first, bits), outage_ms, 14_000)
    sum_up()


@case("J248")
def test_a_piece_with_no_row_of_the_receiver_is_an_outage():
    """A piece of a walk in which the chosen receiver wrote nothing is an outage."""
    pieces = [
        write(f"w{piece}.csv", ["seq,ue", *(f"{100 * piece + at},{ue}" for at in range(100))])
        for piece, ue in enumerate("aba")
    ]
    options = "--column=seq", "--joined", "--sent=100"
    walk = fit(pieces, "received-seq", *options, "--where=ue=a")
    judge("one piece without it", walk, lost_of, (100, 300), may_refuse=False)
    judge("no piece with it", fit(pieces, "received-seq", *options, "--where=ue=c"), lost_of, None)
    sum_up()


@case("L19")
def test_an_outage_at_a_cut_does_not_vanish():
    """An outage must not vanish because a walk's log was cut into pieces there."""

    def numbers(gap):
        """A walk of 100,000 packets, 4 ms apart, whose one outage lies between its two files."""
        return fit(
            [write("walk1.txt", range(50000)), write("walk2.txt", range(50000 + gap, 100000))],
            "received-seq",
            "--joined",
            interval=4,
        )

    def totals(*cuts, late=False):
        """Running totals, a row every 5 s. Row 300 counts an outage of 1,000 packets, or if
        `late`, that of the four rows before.
        """
        sent = [1250 * (296 if late and 296 <= row < 300 else row + 1) for row in range(600)]
        rows = [
            f"{count},{(5000 if late else 1000) * (row >= 300)}" for row, count in enumerate(sent)
        ]
        ends = [0, *cuts, 600]
        files = [
            write(f"log{i}.csv", ["sent,lost"] + rows[ends[i] : ends[i + 1]])
            for i in range(len(cuts) + 1)
        ]
        return fit(files, "counts", "--totals", "--joined", interval=5000)

    def lost(answer):
        return answer["trace"]["lost"]

    control(numbers(2999), lost, 2999)
    control(totals(), lost, 1000)
    control(totals(100), lambda answer: round(lost(answer), -2), 1000)
    control(totals(late=True), lost, 5000)

    def near(got, right):
        return abs(got - right) <= right / 10

    for gap in 3000, 7500:
        judge(f"sequence numbers, {gap} lost between the pieces", numbers(gap), lost, gap)
    judge(
        "totals, cut just before the row that counts the outage",
        totals(300),
        lost,
        1000,
        is_near=near,
    )
    judge(
        "totals that count late, cut in the outage",
        totals(298, late=True),
        lost,
        5000,
        is_near=near,
    )
    sum_up()


@case("L36")
def test_times_are_checked_across_a_join():
    """The times must be checked across a join as they are within one file."""
    RIGHT = 3270, 30000
    PIECES = range(150), range(180, 300)

    def walk(pieces, form="%H:%M:%S", begins=(14, 10, 0)):
        start = datetime.datetime(2026, 3, 4, *begins)
        files = []
        for piece in pieces:
            rows = (f"{start + datetime.timedelta(seconds=at):{form}},100,1" for at in piece)
            files.append(write(f"walk{len(files)}.csv", ["time,sent,lost", *rows]))
        return fit(files, "counts", "--column=sent=sent,lost=lost", "--joined", "--skips=time")

    control(walk(PIECES), lost_of, RIGHT)
    judge("over midnight", walk(PIECES, begins=(23, 57, 20)), lost_of, RIGHT)
    judge("over one o'clock", walk(PIECES, "%I:%M:%S %p", (12, 57, 20)), lost_of, RIGHT)
    judge("minutes over the hour", walk(PIECES, "%M:%S.0", (14, 57, 20)), lost_of, RIGHT)
    judge("pieces in the wrong order", walk(PIECES[::-1]), lost_of, RIGHT)
    judge("pieces that overlap", walk((range(200), range(100, 300))), lost_of, (300, 30000))
    short = write("short.csv", ["time,sent,lost", *(f"{at},100,1" for at in range(150, 153))])
    first, last = (
        write(f"{name}.csv", ["time,sent,lost", *(f"{at},100,1" for at in piece)])
        for name, piece in (("first", range(150)), ("last", range(183, 300)))
    )
    answer = fit([first, short, last], "counts", "--column=sent=sent,lost=lost", "--joined")
    judge("after a piece of three rows", answer, lost_of, RIGHT)
    sum_up()


@case("L57")
def test_an_outage_across_a_join_counts_in_full():
    """An outage across a join counts in full, wherever the sequence numbers start."""
    PIECE = 10_000
    OUTAGE = range(7000, 11_000)
    RIGHT = 40_000

    def walk(start):
        """Three pieces of 100 s, as `tshark -b duration:100` writes them."""
        files = [
            write(
                f"walk{first}.txt",
                [start + at for at in range(first, first + PIECE) if at not in OUTAGE],
            )
            for first in range(0, 3 * PIECE, PIECE)
        ]
        return fit(files, "received-seq", "--joined", f"--sent={PIECE}", interval=10)

    def longest_ms(answer):
        return round(answer["trace"]["longest_outage_ms"])

    control(walk(20_000), longest_ms, RIGHT)
    for start in 500, 2000:
        judge(f"from {start}", walk(start), longest_ms, RIGHT)
    sum_up()


@case("L65")
def test_an_outage_across_a_join_stays_whole_with_sent():
    """With `sent`, an outage across a join stays whole, also where a narrow counter hides a
    turn.
    """
    PIECE = 4000

    def walk(outage):
        files = [
            write(
                f"walk{first}.txt",
                [(at + 700) % 1024 for at in range(first, first + PIECE) if at not in outage],
            )
            for first in range(0, 3 * PIECE, PIECE)
        ]
        keys = "--joined", "--wrap-bits=10", f"--sent={PIECE}"
        return fit(files, "received-seq", *keys, interval=10), longest_ms, 10 * len(outage)

    def longest_ms(answer):
        return round(answer["trace"]["longest_outage_ms"])

    control(*walk(range(5000, 7500)))
    for first in 2900, 3776:
        judge(f"25 s from packet {first}", *walk(range(first, first + 2500)))
    sum_up()


@case("L66")
def test_an_outage_of_nearly_a_turn_shows_at_a_join():
    """An outage of nearly a counter's turn must not vanish at a join, where a time shows it."""
    PIECE = 4000

    def walk(length, *options):
        outage = range(5000, 5000 + length)
        files = []
        for first in range(0, 3 * PIECE, PIECE):
            kept = (at for at in range(first, first + PIECE) if at not in outage)
            rows = (f"{at / 100:.2f},{(at + 700) % 4096}" for at in kept)
            files.append(write(f"walk{first}.csv", ["time,seq", *rows]))
        keys = "--column=seq", "--joined", "--wrap-bits=12"
        return (
            fit(files, "received-seq", *keys, *options, interval=10),
            lost_of,
            (length, 3 * PIECE),
        )

    control(*walk(4200, "--skips=time"))
    judge("40.5 s", *walk(4050))
    judge("40.5 s, with skips", *walk(4050, "--skips=time"))
    sum_up()
