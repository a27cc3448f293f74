"""Captures in which a row is not simply a packet that arrived in time."""

import random
import struct
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from cases.harness.case import TMP, write
from cases.harness.tables import ask, fit, judge, lost_of, record, sum_up
from cases.marks import case

SENT = 3000
HEARD = [at for at in range(SENT) if at % 10 != 3]
OUTAGE = range(1000, 1040)
KNOWN = "--first=0", f"--sent={SENT}"
Answer = dict[str, Any]


def numbers(heading: str, rows: Iterable[object], *options: str, interval: float = 10) -> Answer:
    file = write("walk.csv", [heading, *rows])
    answer: Answer = fit(file, "received-seq", "--column=seq", *options, interval=interval)
    return answer


def reads(name: str, answer: Answer, lost: int, sent: int = SENT) -> None:
    judge(name, answer, lost_of, (lost, sent), may_refuse=False)


def refuses(name: str, answer: Answer, words: str) -> None:
    record(name, words in answer.get("error", ""), answer.get("error", "read")[:200])


@case("Y4")
def test_damaged_frames_are_no_arrivals() -> None:
    for heading, good, bad in (
        ("radiotap.flags.badfcs", "0", "1"),
        ("wlan.fcs.status", "1", "0"),
        ("radiotap.flags", "0x10", "0x50"),
        ("mp2t.tei", "False", "True"),
        ("Prüfsumme", "gut", "falsch"),
        ("defekt", "0", "1"),
        ("intègre", "1", "0"),
        ("_ws.malformed", "", "[Malformed Packet]"),
        ("bit_errors", "0", "{}"),
    ):
        rows = [f"{at},{bad.format(1 + at % 17) if at in OUTAGE else good}" for at in HEARD]
        refuses(heading, numbers(f"seq,{heading}", rows, *KNOWN), "may mark lost")
        reads("  picked", numbers(f"seq,{heading}", rows, *KNOWN, f"--where=2={good}"), 336)
    rows = [f"1,{int(at in OUTAGE)}" for at in range(SENT)]
    flags = fit(write("walk.csv", ["heard,crc_error", *rows]), "0-is-lost", "--column=heard")
    refuses("beside flags", flags, "line 1002")
    for heading in "rtp.marker", "wlan.fc.retry", "radiotap.antenna":
        rows = [f"{at},{int(at % 7 == 0)}" for at in HEARD]
        reads(heading, numbers(f"seq,{heading}", rows, *KNOWN), 300)
    sum_up()


@case("Y5")
def test_packets_that_come_seconds_late_are_lost() -> None:
    def time(at: int, late: float = 3) -> float:
        return at / 100 + late * (at in OUTAGE)

    by_arrival = sorted(HEARD, key=time)
    forms: dict[str, Callable[[int], str]] = {
        "time,seq": lambda at: f"{time(at):.6f},{at}",
        "Zeit,seq": lambda at: f"12:00:{time(at):06.3f},{at}",
        "rx_ms,seq": lambda at: f"{1000 * time(at):.0f},{at}",
        "timestamp,seq": lambda at: f"{1773500000 + int(time(at))},{at}",
        "tx_time,rx_time,seq": lambda at: f"{at / 100},{time(at) + 0.02:.3f},{at}",
        "rtt_ms,seq": lambda at: f"{20 + at % 7 + (at in OUTAGE) * (1100 - at) * 30},{at}",
    }
    for heading, row in forms.items():
        reads(heading, numbers(heading, map(row, by_arrival), *KNOWN), 336)
        reads("  by number", numbers(heading, map(row, HEARD), *KNOWN), 336)
    refuses("no unit", numbers("rtt,seq", map(forms["rtt_ms,seq"], HEARD), *KNOWN), "rtt")
    rows = [f"{time(at, 0.2):.3f},{at}" for at in sorted(HEARD, key=lambda at: time(at, 0.2))]
    reads("in time", numbers("time,seq", rows, *KNOWN), 300)
    again = sorted([*((at / 100, at) for at in HEARD), *((time(at), at) for at in HEARD[900:920])])
    reads("late copies", numbers("time,seq", (f"{t:.2f},{at}" for t, at in again), *KNOWN), 300)
    rows = [f"{100 + at / 100 - 3 * (at > 1500):.2f},{at}" for at in HEARD]
    reads("a clock that is set back", numbers("time,seq", rows, *KNOWN), 300)
    for every in HEARD, range(SENT):
        held = [f"{13 if 1000 <= at < 1300 else at / 100},{at}" for at in every]
        answer = numbers("time,seq", held, *KNOWN)
        judge("held", answer, lambda told: told["trace"]["longest_outage_ms"] >= 2000, True)
    held = [f"{13 if 1000 <= at < 1300 else at / 100},0" for at in range(SENT)]
    answer = fit(write("walk.csv", ["time,lost", *held]), "1-is-lost", "--column=2", interval=10)
    judge("flags, held", answer, lambda told: told["trace"]["longest_outage_ms"] >= 2000, True)
    sum_up()


@case("Y6")
def test_lost_rows_count_wherever_they_are_listed() -> None:
    orders: dict[str, Callable[[int, bool], object]] = {
        "last": lambda at, is_lost: is_lost,
        "first": lambda at, is_lost: not is_lost,
        "last, newest first": lambda at, is_lost: (is_lost, -at if is_lost else at),
        "at their timeout": lambda at, is_lost: at + 500 * is_lost,
    }
    for outage in range(150), range(SENT - 150, SENT):
        lost = {*outage, *range(207, 2800, 50)}
        for name, key in orders.items():
            order = sorted(range(SENT), key=lambda at: key(at, at in lost))  # type: ignore
            rows = [f"{(65_500 + at) % 65_536},{'weg' if at in lost else 'ok'}" for at in order]
            reads(name, numbers("seq,status", rows, "--where=status=ok"), len(lost))
    rows = [f"{at},{int(at < 150)}" for at in [*range(150, SENT), *range(150)]]
    refuses("no other loss", numbers("seq,lost", rows, "--where=lost=0"), "`first`")
    sum_up()


@case("Y10")
def test_another_streams_numbers_are_no_outage() -> None:
    def capture(first: int, count: int, interval: float) -> Answer:
        rows = [(at / 100, "a", 500 + at) for at in HEARD]
        rows += [(at * interval + 0.003, "b", first + at) for at in range(count)]
        lines = (f"{time:.4f},{camera},{number}" for time, camera, number in sorted(rows))
        return numbers("time,camera,seq", lines, "--where=camera=a")

    reads("faster", capture(500, 6000, 0.005), 300)
    reads("lower numbers", capture(0, 3000, 0.01), 300)
    reads("higher numbers", capture(2000, 3000, 0.01), 300)
    refuses("longer", capture(500, 3300, 0.01), "another stream")
    arrived = set(HEARD[:-100])
    rows = [f"{way},{at}" for at in range(SENT) for way in ("tx", "rx")[: 1 + (at in arrived)]]
    reads("requests", numbers("way,seq", rows, "--where=way=rx"), SENT - len(arrived))
    sum_up()


@case("Y11")
def test_a_step_of_the_clock_is_no_outage() -> None:
    for heard, seconds in (HEARD, 2), (HEARD, 18), (HEARD, 3600), ({*range(SENT)} - {1003}, 3600):
        rows = [f"{1773500000 + at / 100 + seconds * (at > 1003):.3f},{at}" for at in sorted(heard)]
        refuses(f"{seconds} s", numbers("time,seq", rows, *KNOWN), "clock was set")
        answer = numbers("time,seq", rows, *KNOWN, "--where=time=!none")
        judge("  vouched for", answer, lambda told: told["trace"]["longest_outage_ms"], 10, False)
    sum_up()


@case("Y12")
def test_the_first_packets_may_come_late() -> None:
    for first in 0, 5000, 65_400:
        for late, early in (230, 250), (1, 700), (700, 1), (400, 400):
            order = [*HEARD[late : late + early], *HEARD[:late], *HEARD[late + early :]]
            for keys in [], [f"--sent={SENT}"]:
                answer = numbers("seq", ((first + at) % 65_536 for at in order), *keys)
                reads(f"{late} after {early}, from {first} {keys}", answer, 300)
    sum_up()


@case("Y7")
def test_pieces_of_a_walk_are_no_spots() -> None:
    def pieces(form: str, heading: str, row: Callable[[int], str], *options: str) -> Answer:
        kept = [at for at in range(SENT) if at % 1000 < 920 or at > 2000]
        files = [
            write(f"walk{n}.csv", [heading, *(row(at) for at in kept if at // 1000 == n)])
            for n in range(3)
        ]
        answer: Answer = fit(files, form, "--column=2", *options, interval=10)
        return answer

    forms: list[tuple[str, str, Callable[[int], str]]] = [
        ("received-seq", "time,seq", lambda at: f"{1773500000 + at / 100:.3f},{at}"),
        ("received-seq", "time,seq", lambda at: f"{at % 1000 / 100},{(64_560 + at) % 65_536}"),
        ("1-is-lost", "time,lost", lambda at: f"12:00:{at / 100:05.2f},0"),
        ("1-is-lost", "seq,lost", lambda at: f"{at},0"),
    ]
    for form in forms:
        refuses(form[1], pieces(*form), "joined = true")
        reads("  joined", pieces(*form, "--joined", *["--skips=1"] * ("lost" in form[0])), 160)
    reads("spots", pieces(*forms[2], "--joined=false"), 0, 1000)
    apart = pieces("1-is-lost", "time,lost", lambda at: f"{at / 100 + at // 1000 * 300:.2f},0")
    reads("minutes apart", apart, 0, 1000)
    sum_up()


@case("Y20")
def test_a_sender_of_bursts_does_not_show_short_fades() -> None:
    draw = random.Random(1)
    fades = [1000 * second + draw.uniform(0, 900) for second in range(120)]

    def capture(burst: int, digits: int, *options: str) -> Answer:
        times = (at // burst * burst * 6.6 + at % burst * 0.05 for at in range(18_000))
        rows = (
            f"{ms / 1000:.{digits}f},{at}"
            for at, ms in enumerate(times)
            if not 0 <= ms - fades[int(ms / 1000)] < 40
        )
        return numbers("time,seq", rows, "--first=0", "--sent=18000", *options, interval=6.6)

    for burst, digits in (27, 6), (27, 3), (10, 6), (75, 6):
        refuses(f"{burst} at once", capture(burst, digits), "bursts that are")
    for digits in 6, 1, 0:
        answer = capture(1, digits)
        judge("even", answer, lambda told: round(told["trace"]["mean_outage_ms"], -1), 40, False)
        record("  its times", "not reading" not in answer["stderr"], answer["stderr"])
    answer = capture(27, 6, "--where=time=!none")
    judge("vouched for", answer, lambda told: told["trace"]["mean_outage_ms"] > 100, True, False)
    sum_up()


def pcap(name: str, sequence: Iterable[int], start_s: int = 0) -> Path:
    """RTP in raw IP, with a packet every 10 ms."""
    parts = [struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)]
    ip = struct.pack(">5I4H", 0x45000028, 0, 0x01110000, 0x0A000001, 0xEF010101, 1, 5004, 20, 0)
    for at in sorted(sequence):
        times = 1_800_000_000 + start_s + at // 100, at % 100 * 10_000
        rtp = struct.pack(">HHII", 0x8021, (64_000 + at) % 65_536, 0, 1)
        parts += struct.pack("<4I", *times, 40, 40), ip, rtp
    (TMP / name).write_bytes(b"".join(parts))
    return TMP / name


@case("Z2500")
def test_an_outage_between_two_pieces_shows_in_captures_and_in_any_order() -> None:
    kept = [at for at in HEARD if at % 600 < 520 or at > 2400]
    pieces = [[at for at in kept if at // 600 == n] for n in range(5)]
    captures = [pcap(f"ring{n}.pcap", piece) for n, piece in enumerate(pieces)]
    refuses("captures", ask("fit", *captures), "joined = true")
    reads("  joined", ask("fit", *captures, "--joined"), SENT - len(kept))
    seats = [pcap(f"seat{n}.pcap", HEARD) for n in range(3)]
    reads("at one time", ask("fit", *seats), SENT - len(HEARD))
    later = [pcap(f"seat{n}.pcap", HEARD, 600 * n) for n in range(3)]
    reads("minutes apart", ask("fit", *later), SENT - len(HEARD))
    tables = [write(f"{'adbec'[n]}.csv", ["seq", *pieces[n]]) for n in range(5)]
    refuses("tables by name", fit(sorted(tables), "received-seq", interval=10), "joined = true")
    sum_up()


@case("Z2501")
def test_a_second_interface_makes_up_for_no_loss() -> None:
    lost = SENT - len(HEARD)
    refuses("wire and radio", ask("fit", pcap("any.pcap", [*range(SENT), *HEARD])), "two ways")
    reads("a bridge and its port", ask("fit", pcap("any.pcap", HEARD + HEARD)), lost)
    reads("a few duplicates", ask("fit", pcap("one.pcap", HEARD + HEARD[::30])), lost)
    sum_up()
