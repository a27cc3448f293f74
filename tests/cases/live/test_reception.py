"""What a player gets, and what both ends say of it."""

import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

from cases.harness.case import PROGRAM, conclude, enter_namespaces, need, wait_for
from cases.harness.processes import start
from cases.live.broadcasts import (
    AAC,
    H264,
    OUT,
    RECEIVED,
    SENT,
    SESSION,
    SOUND,
    Station,
    encode,
    end,
    ffmpeg,
    lines_of,
    packets_in,
    save,
    starts,
)
from cases.marks import fault_case


def played(video):
    station = Station()
    receiver = station.receive()
    station.send_whole(video)
    end(receiver)
    return packets_in(OUT.read_bytes())


@fault_case("N601")
def test_sound_with_few_timestamps_is_all_played():
    """Three PES packets of four get stuffing for their PTS."""
    video = encode(2, f"{H264} {AAC}")
    for at in set(starts(video, SOUND)) - set(starts(video, SOUND)[::4]):
        pes = 5 + video[at][4] if video[at][3] & 0x20 else 4
        video[at][pes + 7] = 0
        video[at][pes + 9 : pes + 14] = b"\xff" * 5
    # Sound that comes before the first picture is rightly left out.
    came, got = (len(starts(one, SOUND)) for one in (video[starts(video)[0] :], played(video)))
    conclude(got == came, f"{got} of {came} packets of sound were played")


@fault_case("Q715")
def test_open_gops_give_no_wrong_picture_after_a_gap():
    def hashes(packets):
        words = "-i", save("shown.ts", packets), "-fps_mode", "passthrough", "-f", "framemd5", "-"
        return {line.split()[-1] for line in ffmpeg(*words).splitlines() if line[:1] != b"#"}

    video = encode(1.6, "-c:v mpeg2video -bf 2 -g 6 -sc_threshold 1e9 -an")
    keys = [at for at in starts(video) if b"\0\0\1\xb3" in video[at]]
    wrong = hashes(played(video[: keys[2]] + video[keys[4] :])) - hashes(video)
    conclude(not wrong, f"{len(wrong)} pictures are not the encoder's")


@fault_case("N613")
def test_a_number_that_was_never_used_is_no_miss():
    video, station = encode(0.4), Station()
    receiver = station.receive()
    station.send_whole(video)
    time.sleep(1)
    station.send_whole(video)
    end(receiver)
    missed = {line["segment"] for line in lines_of(RECEIVED) if line["rendition"] == 0}
    unused = missed - {line["segment"] for line in lines_of(SENT)}
    conclude(not unused, f"missed, and never sent: {sorted(unused)}")


@fault_case("KB29")
def test_a_running_receiver_follows_its_file_into_a_new_session():
    station = Station()
    receiver = station.receive()
    Path(f"{SESSION}.state").unlink()
    station.send_whole(encode(2))
    end(receiver)
    conclude(OUT.stat().st_size > 0, f"it played {OUT.stat().st_size} bytes")


@fault_case("N603")
def test_what_a_paused_player_never_got_is_a_miss():
    """Nobody reads the pipe until the receiver has ended."""
    reading, writing = os.pipe()
    fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096)
    station = Station()
    receiver = station.receive(out="-", stdout=writing)
    os.close(writing)
    station.send_whole(encode(3))
    end(receiver)
    got = len(starts(packets_in(os.read(reading, 1 << 20)[: 21 * 188])))
    said = sum(line["rendition"] for line in lines_of(RECEIVED))
    need(got > 0, "nothing was played")
    conclude(5 * said <= got, f"{got} pictures reached the pipe, and {said} segments count")


@fault_case("N609")
def test_a_receiver_hears_an_interface_that_was_made_anew():
    enter_namespaces()
    make = "ip link add name near type veth peer name far; ip address add 10.9.0.1/24 dev near;"
    make += "ip link set near up; ip link set far up"
    subprocess.run(["sh", "-ec", make], check=True)
    station = Station("10.9.0.1")
    receiver = station.receive("--interface", "near")
    subprocess.run(["sh", "-ec", f"ip link delete near; {make}"], check=True)
    station.send_whole(encode(3))
    end(receiver)
    conclude(OUT.stat().st_size > 0, f"it played {OUT.stat().st_size} bytes")


@fault_case("N610")
def test_a_segment_whose_packets_were_dropped_keeps_no_promise():
    """The sender stands still, each time for longer than a packet may be late."""

    def has_told():
        return not all(line["keeps_promises"] for line in lines_of(SENT))

    sender = start([PROGRAM, *Station().words(save("in.ts", encode(6)))])
    need(wait_for(lambda: lines_of(SENT), 120), "nothing was sent")
    while sender.poll() is None and not has_told():
        sender.send_signal(signal.SIGSTOP)
        time.sleep(0.6)
        sender.send_signal(signal.SIGCONT)
        time.sleep(0.5)
    conclude(has_told(), f"packets: {[line['packets'] for line in lines_of(SENT)]}")
