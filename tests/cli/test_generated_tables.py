"""Known values, in whatever dress, read exactly or are refused with a remedy that works."""

import csv
import json
import random
import re
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterable

import pytest

from program import Program

SEEDS = range(40)
GROUP = '[[group]]\nname = "a"\nphones = 100\ntarget_layer = 0\n'
Column = tuple[str, str, list[Any]]
SUMMARIES: list[tuple[str, Any]] = [("Total", sum), ("Max", max), ("min", min)]
Reader = Callable[[dict[str, str]], object]


class Refused(Exception):
    pass


def ask(layercast: Program, *words: object) -> Any:
    done = subprocess.run([layercast.path, *map(str, words), "--json"], capture_output=True)
    answer = json.loads(done.stdout)
    if done.returncode == 2:
        raise Refused(answer["error"])
    assert done.returncode == 0, done.stderr
    return answer


class Table:
    """Each column has a heading, a unit and cells. The first is a row's name or number."""

    def __init__(self, file: Path, draw: random.Random, columns: list[Column]):
        self.file = file
        self.ending = draw.choice(["\n", "\r\n", "\r"])
        self.mark = draw.choice(["", "\ufeff"])
        has_gaps = any("" in cells for _, _, cells in columns)
        separator = draw.choice([",", ", ", ";", "\t", "|"] + [" ", "   "] * (not has_gaps))
        quote = draw.choice(["", "", '"']) if separator in ",;" else ""
        point = draw.choice(".,") if separator == ";" else "."

        def line(cells: Iterable[object]) -> str:
            return separator.join(f"{quote}{cell}{quote}".replace(".", point) for cell in cells)

        headings, units, cells = zip(*columns)
        rows = [line(row) for row in zip(*cells)]
        for remark in draw.sample(["# lunch", "# moved to gate 4, north", "#"], draw.randrange(3)):
            rows.insert(draw.choice([0, 1, len(rows) // 2, len(rows)]), remark)
        titles = ["Walk test", "North stand, upper tier", "# logger 2.1; 2024-05-01", ""]
        self.lines = [*draw.sample(titles, draw.randrange(3)), line(headings)]
        self.lines += [line(units)] * (draw.random() < 0.3) + rows
        self.has_summary = draw.random() < 0.25
        if self.has_summary:
            name, figure = draw.choice(SUMMARIES)
            self.lines.append(line([name, *(figure(filter(None, each)) for each in cells[1:])]))

    def check(self, read: Reader, right: object, true_keys: dict[str, str]) -> None:
        """Only a summary, or a key that it lacks, excuses a refusal."""
        keys: dict[str, str] = {}
        while True:
            text = self.mark + self.ending.join([*self.lines, ""])
            self.file.write_bytes(text.encode())
            try:
                assert read(keys) == right, repr(text[:300])
                return
            except Refused as refusal:
                words = set(re.findall(r"\w+", str(refusal).replace(str(self.file.parent), "")))
                if self.has_summary and str(len(self.lines)) in words:
                    self.has_summary = False
                    self.lines.pop()
                    continue
                named = words & true_keys.keys() - keys.keys()
                assert named, f"{refusal} for {text[:200]!r} to {text[-60:]!r}"
                keys |= {key: true_keys[key] for key in named}


@pytest.mark.parametrize("form", ["1-is-lost", "received-seq", "counts"])
def test_traces(layercast: Program, tmp_path: Path, form: str) -> None:
    file = tmp_path / "walk.csv"

    def read(keys: dict[str, str]) -> object:
        options = [f"--{key}={value}" for key, value in keys.items()]
        options += ["--even-rows"] * (form == "counts")
        told = ask(layercast, "fit", file, "--format", form, "--interval-ms=20", *options)
        return told["trace"]["lost"], told["trace"]["packets"]

    for draw in map(random.Random, SEEDS):
        lost = [0, *(int(draw.random() < 0.1) for _ in range(draw.randrange(100, 200))), 0]
        rows = list(range(len(lost)))
        own: list[Column]
        if form == "received-seq":
            rows = [row for row in rows if not lost[row]]
            first = draw.randrange(60_000)
            own, column = [("seq", "-", [first + row for row in rows])], "seq"
        elif form == "counts":
            own = [("sent", "packets", [2] * len(lost)), ("lost", "packets", lost)]
            column = "sent=sent,lost=lost"
        else:
            gap = draw.choice([1, 1, ""])
            own, column = [
                ("lost", "flag", [each and draw.choice([1, gap]) for each in lost])
            ], "lost"
        own += [("rssi", "dBm", [draw.randrange(-90, -60) for _ in rows])] * draw.randrange(2)
        draw.shuffle(own)
        unit, tick = draw.choice([("s", 0.02), ("ms", 20), ("us", 20_000)])
        clock = f"time_{unit}", unit, [round(row * tick, 2) for row in rows]
        right = sum(lost), len(lost) * (2 if form == "counts" else 1)
        Table(file, draw, [clock, *own]).check(read, right, {"column": column, "empty": "lost"})


def test_seats(layercast: Program, tmp_path: Path) -> None:
    def read(keys: dict[str, str]) -> object:
        named = "".join(f', {key} = "{value}"' for key, value in keys.items())
        (tmp_path / "s.toml").write_text(
            'carrier = { standard = "lte-broadcast", mhz = 5, subframes = 1, mcs = [9] }\n'
            f"video.layer_kbps = [1]\n{GROUP}fading = false\n"
            f'sinr_db = {{ file = "seats.csv"{named} }}\n'
        )
        ask(layercast, "plan", tmp_path / "s.toml", "--seats", tmp_path / "read.csv")
        rows = csv.DictReader((tmp_path / "read.csv").read_text().splitlines())
        return sorted(float(row["sinr_db"]) for row in rows)

    for draw in map(random.Random, SEEDS):
        seats = [draw.randrange(-10, 60) / 2 for _ in range(draw.randrange(4, 12))]
        cells: list[Any] = list(seats)
        for _ in range(draw.randrange(3)):
            cells.insert(draw.randrange(len(cells)), "")
        own = [("SINR", "dB", cells), ("RSRP", "dBm", [draw.randrange(-110, -70) for _ in cells])]
        draw.shuffle(own)
        stand = draw.choice(["", "A"])
        names = "Seat", "-", [f"{stand}{seat + 1}" for seat in range(len(cells))]
        table = Table(tmp_path / "seats.csv", draw, [names, *own])
        table.check(read, sorted(seats), {"column": "sinr"})


def test_sizes(layercast: Program, tmp_path: Path) -> None:
    def read(keys: dict[str, str]) -> object:
        named = "".join(f"video.{key} = {value}\n" for key, value in keys.items())
        scenario = f'budget = 10\nvideo.sizes = "sizes.csv"\n{named}{GROUP}loss = 0\n'
        (tmp_path / "s.toml").write_text(scenario)
        told = ask(layercast, "plan", tmp_path / "s.toml")
        return pytest.approx(told["layer_kbps"], abs=0.02)

    for draw in map(random.Random, SEEDS):
        rows = range(draw.randrange(3, 9))
        names = draw.choice([["layer1", "layer2"], ["Base", "Top"]])
        base, top = ([draw.randrange(20_000, 40_000) for _ in rows] for _ in names)
        own = [(names[0], "bytes", base), (names[1], "bytes", top)]
        draw.shuffle(own)
        right = [sum(sizes) * 8 / 1000 / len(rows) for sizes in (base, base + top)]
        table = Table(tmp_path / "sizes.csv", draw, [("segment", "-", list(rows)), *own])
        table.check(read, right, {"columns": json.dumps(names)})
