"""Files that are still read as better than they were."""

from cases.harness.case import TMP, write
from cases.harness.tables import GROUP, ask, fit, judge, lost_of, plan_sizes, rates_of, sum_up
from cases.marks import case
from cases.traces.test_captures import pcap


@case("KB7")
def test_networks_in_blocks_are_not_pooled() -> None:
    rows = [f"{'AB'[at // 100]},{(3, 20)[at // 100] + at % 5}" for at in range(200)]
    write("seats.csv", ["Red,SINR", *rows])
    cell = 'carrier = { standard = "lte-broadcast", mhz = 10, mcs = [0] }\nspread_ms = 0\n'
    seats = 'fading = false\nsinr_db = { file = "seats.csv", column = "SINR" }\n'
    scenario = write("s.toml", f"{cell}[video]\nlayer_kbps = [30]\n{GROUP}{seats}")
    judge("two networks", ask("plan", scenario), lambda told: told["min_budget"], None)
    sum_up()


@case("KB8")
def test_frames_under_a_layers_heading_are_no_segments() -> None:
    frames = [40_000 if at % 25 == 0 else 3000 + at % 7 for at in range(500)]
    judge("frames", plan_sizes(write("sizes.csv", ["layer1", *frames])), rates_of, None)
    sum_up()


@case("KB9")
def test_a_queue_that_grows_slowly_loses_packets() -> None:
    """It grows to 3 s in 30 s, and drains as slowly."""
    rows = [f"{at / 100 + min(at, 6000 - at) / 1000:.3f},{at}" for at in range(6000)]
    table = write("walk.csv", ["time,seq", *rows])
    answer = fit(table, "received-seq", "--column=seq", "--first=0", "--sent=6000", interval=10)
    judge("queue", answer, lambda told: lost_of(told)[0] > 4000, True)
    sum_up()


@case("KB18")
def test_a_capture_of_rtp_shows_an_outage_at_its_end() -> None:
    """Other traffic shows that it listened for 10 s more."""
    stream = pcap("walk.pcap", range(3000)).read_bytes()
    other = pcap("other.pcap", [4000]).read_bytes()[24:-12] + bytes(12)
    (TMP / "walk.pcap").write_bytes(stream + other)
    judge("its end", ask("fit", TMP / "walk.pcap"), lambda told: lost_of(told)[0] > 900, True)
    sum_up()
