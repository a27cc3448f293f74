"""What `send` makes of unusual or damaged input."""

import socket
import time

from cases.harness.case import PROGRAM, TMP, conclude, need, wait_for, write
from cases.harness.processes import start
from cases.live.broadcasts import (
    AAC,
    H264,
    PICTURES,
    SENT,
    SESSION,
    Station,
    encode,
    end,
    ffmpeg,
    free_port,
    lines_of,
    packets_in,
    pid_of,
    save,
    starts,
)
from cases.marks import case, fault_case


@case("N606")
def test_the_video_may_come_with_the_second_table():
    done = Station().send(encode(0.2, f"-vn {AAC}")[:3] + encode(0.6))
    conclude(done.returncode == 0, done.stderr)


@case("N607")
def test_a_key_frame_before_the_first_tables_goes():
    sent = Station().send_whole(encode(0.6)[3:])
    conclude(len(sent) == 3, f"{len(sent)} of 3 segments went")


@case("N612")
def test_video_with_no_sps_is_refused():
    """Each SPS becomes filler, and each PPS stays."""
    done = Station().send([packet.replace(b"\0\0\1\x67", b"\0\0\1\x0c") for packet in encode(1)])
    conclude(done.returncode == 2 and "SPS" in done.stderr, done.stderr)


@case("Q816")
def test_scrambled_video_is_refused_as_that():
    video = encode(0.6)
    for packet in video:
        packet[3] |= 0x80 if pid_of(packet) == PICTURES else 0
    done = Station().send(video)
    conclude(done.returncode == 2 and "scrambled" in done.stderr, done.stderr)


@case("N318")
def test_datagrams_that_come_twice_cost_nothing():
    video = encode(1)
    twice = [packet for at in range(0, len(video), 7) for packet in video[at : at + 7] * 2]
    done = Station().send(twice)
    conclude(done.returncode == 0 and "Left out" not in done.stderr, done.stderr)


@case("N313")
def test_a_data_track_does_not_take_the_place_of_the_sound():
    """Only the top rendition has sound, so the lowest shrinks if it does not get that."""
    low, high = encode(0.6), encode(0.6, f"{H264} {AAC}")
    inputs = "-i", save("low.ts", low), "-f", "data", "-i", write("data", "x" * 100)
    with_data = packets_in(ffmpeg(*inputs, *"-map 0:v -map 1 -c copy -f mpegts -".split()))
    station = Station()
    sizes = [
        sum(line["bytes"][0] for line in station.send_whole(lowest, high))
        for lowest in (low, with_data)
    ]
    conclude(sizes[1] >= sizes[0], f"bytes without the data track and with it: {sizes}")


@case("N314")
def test_a_gop_that_the_lowest_lacks_doubles_no_segment_of_the_top():
    """A doubled segment does not fit a tight budget."""
    video = encode(1)
    pictures = starts(video)
    sent = Station().send_whole(video[: pictures[10]] + video[pictures[15] :], video)
    count = sum(2 in line["sent"] for line in sent)
    conclude(count == 5, f"its five GOPs went in {count} segments")


@fault_case("N311")
def test_a_stall_of_a_udp_input_costs_no_picture():
    video, port, log = encode(0.6), free_port(), TMP / "send.log"
    sender = start([PROGRAM, *Station().words(f"udp://127.0.0.1:{port}")], log)
    need(wait_for(SESSION.exists, 120), log.read_text())
    cut = starts(video)[7]
    with socket.socket(type=socket.SOCK_DGRAM) as encoder:
        for part in video[:cut], video[cut:]:
            for packet in part:
                encoder.sendto(packet, ("127.0.0.1", port))
            time.sleep(2)
    need(wait_for(lambda: lines_of(SENT), 120), log.read_text())
    end(sender)
    conclude("Left out" not in log.read_text(), log.read_text())
