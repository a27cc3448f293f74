"""A video in chunks: no packet is on air before the bytes in it have been filmed."""

import json
import math
import struct
import subprocess
from pathlib import Path

from promises.history import Heard, History
from promises.judge.findings import Findings, Rule
from promises.packets import WHOLE
from promises.run_directory import RunDirectory

LENGTH = struct.Struct("<I")
EARLY_PACKETS = "segments with packets before their end"


def check_early_packets(
    program: Path, run: RunDirectory, history: History, findings: Findings
) -> None:
    """What a packet needs is read from the packet. Only the slots' places are the product's."""
    if not run.settings.chunk_ms or not history.of(Heard):
        return
    filmed = _filmed_at_each_slot(program, run, history.of(Heard)[0].segment)
    for heard in history.of(Heard):
        findings.figures[EARLY_PACKETS] += filmed[heard.needs[0][0]] < WHOLE
        for slot, needs in heard.needs:
            if needs > filmed[slot]:
                findings.violate(
                    Rule.FILMED,
                    f"slot {slot} of segment {heard.segment} needs {needs:.1f}% of its layer,"
                    f" when {filmed[slot]:.1f}% is filmed",
                )


def _filmed_at_each_slot(program: Path, run: RunDirectory, segment: int) -> list[float]:
    """In percent. It takes the slots as evenly spaced, so none seems sooner than it is."""
    command = [
        str(program),
        "explain",
        str(run.path),
        "--phone=0",
        f"--segment={segment}",
        "--json",
    ]
    offsets = json.loads(subprocess.run(command, capture_output=True).stdout)["block"]["offsets"]
    segment_ms, chunk_ms = round(run.settings.segment_s * 1000), run.settings.chunk_ms
    times = [
        at * segment_ms // len(offsets) for at in offsets[:: len(offsets) // run.settings.budget]
    ]
    return [
        WHOLE if ms >= segment_ms else WHOLE * (ms - ms % chunk_ms) / segment_ms for ms in times
    ]


def as_coded(video: bytes, coded_bytes: int, run: RunDirectory) -> bytes:
    """A rehearsal's layer with its chunks' lengths and its zeros, by docs/internals/coding.md."""
    segment_ms, chunk_ms = round(run.settings.segment_s * 1000), run.settings.chunk_ms
    chunks = math.ceil(segment_ms / chunk_ms)
    room = max(coded_bytes - chunks * LENGTH.size, 0)
    layer, given = b"", 0
    for number in range(1, chunks + 1):
        ms = min(number * chunk_ms, segment_ms)
        chunk = video[given : -(-len(video) * ms // segment_ms)]
        given += len(chunk)
        layer += LENGTH.pack(2 * len(chunk) + 1) + chunk if chunk else b""
        layer = layer.ljust(room * ms // segment_ms, b"\0")
    return layer.ljust(coded_bytes, b"\0")
