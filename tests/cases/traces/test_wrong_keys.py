"""Keys that a trace itself contradicts."""

from cases.harness.case import CONTROL, write
from cases.harness.tables import fit, judge, lost_of, one_in_ten, sum_up
from cases.marks import case

LOST = one_in_ten(3000)
ARRIVED = [packet for packet in range(3000) if packet not in LOST]


@case("T946")
def test_a_small_sent_cuts_no_walk_short():
    file = write("walk.txt", ARRIVED)
    for sent in 1000, 2900, 3000:
        answer = fit(file, "received-seq", f"--sent={sent}")
        judge(sent, answer, lost_of, (300, 3000), may_refuse=sent < 3000)
    sum_up()


@case("T947")
def test_symbols_that_start_again_in_each_block_are_no_duplicates():
    for block in 8, 30:
        file = write("walk.txt", [packet % block for packet in ARRIVED])
        answer = fit(file, "received-seq", "--wrap-bits=16", "--replies=false")
        judge(block, answer, lost_of, (300, 3000))
    sum_up()


@case("T949")
def test_flags_are_not_read_against_their_heading():
    for heading, mark in ("is_received", 0), ("crcOk", 0), ("dropped", 1), ("not received", 1):
        flags = (mark if packet in LOST else 1 - mark for packet in range(3000))
        file = write("walk.csv", [heading, *flags])
        for said in 0, 1:
            answer = fit(file, f"{said}-is-lost")
            judge(f"{heading} {said}", answer, lost_of, (300, 3000), may_refuse=said != mark)
    sum_up()


@case("T953")
def test_two_streams_with_jittery_times_are_not_twice_as_long():
    starts = (f"{second + second * 7919 % 193 / 1e6:.6f}" for second in range(300))
    rows = (f"{socket},{start},50,1" for start in starts for socket in (5, 7))
    file = write("walk.csv", ["socket,start,packets,lost", *rows])
    columns = "--column=sent=packets,lost=lost"
    judge("both", fit(file, "counts", columns), lost_of, None)
    answer = fit(file, "counts", columns, "--where=socket=5")
    judge("one", answer, lost_of, (300, 15_000), may_refuse=False)
    sum_up()


@case("V57")
def test_yes_or_no_in_a_heading_is_no_negation():
    lost = one_in_ten(3000)
    for heading, mark in (
        ("received (yes/no)", 0),
        ("lost (yes/no)", 1),
        ("received_or_not", 0),
        ("without error", 0),
        ("non-lost", 0),
    ):
        name = "flag" if CONTROL else heading
        flags = ("yes" if (packet in lost) == mark else "no" for packet in range(3000))
        answer = fit(write("walk.csv", [name, *flags]), f"{mark}-is-lost", "--column", name)
        judge(heading, answer, lost_of, (300, 3000), may_refuse=False)
    sum_up()
