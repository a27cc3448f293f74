"""Commands that run to their end, and what they leave."""

import collections
import csv
import json
import math
import re
import subprocess
import tempfile
from pathlib import Path

from cases.harness.case import PROGRAM, TMP

# The causes that lie with the rehearsal, and not with the radio. Doubt is one of them.
SPOILT = ("missed", "feed", "off_air", "in_doubt")

Row = collections.namedtuple("Row", "segment phone layer cause absent")


def call(*words, **options):
    """It has as long as it needs. The runner ends a case that hangs."""
    command = [PROGRAM, *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, errors="replace", **options)


def as_json(*words):
    return json.loads(call(*words, "--json").stdout)


def could_replace(status):
    """By the JSON of `status`: nothing is in the way of a run, but one that has the air."""
    return all(obstacle.endswith("end it with --replace") for obstacle in status["obstacles"])


def counted(*words):
    """The result, and the instructions that it took, whatever the machine's speed or load."""
    with tempfile.NamedTemporaryFile("r", dir=TMP) as counts:
        tool = ["--tool=cachegrind", "--cache-sim=no", f"--cachegrind-out-file={counts.name}"]
        done = subprocess.run(["valgrind", *tool, PROGRAM, *map(str, words)], capture_output=True)
        return done, int(re.search(r"^summary: (\d+)", counts.read(), re.M)[1])


def sets(*settings, **keys):
    pairs = (f"{key}={value}" for key, value in keys.items())
    return [f"--set={setting}" for setting in (*settings, *pairs)]


def no_head_start(deadline_ms, seconds, planned_s=6):
    """Options that give one-group.toml just this long to decode, by segments that are no longer.

    Its fades shrink with them, and so take as many slots as before.
    """
    return [
        f"--segments={math.ceil(1000 * seconds / deadline_ms)}",
        *sets(
            f"group.*.burst_ms={15 * deadline_ms / 1000}",
            segment_ms=deadline_ms,
            deadline_ms=deadline_ms,
            spread_ms=0,
            plan_ahead=math.ceil(1000 * planned_s / deadline_ms),
        ),
    ]


def _fault_keys(at_s, action, node, for_s=None):
    length = [] if for_s is None else [f"for_s={for_s}"]
    return [f"at_s={at_s}", f'action="{action}"', f'node="{node}"', *length]


def fault(*struck):
    """For a scenario's file: at_s, action, node, and for_s unless it is a restart."""
    return "\n".join(["", "[[fault]]", *_fault_keys(*struck), ""])


def faults(*struck):
    """The same for many, as an option."""
    tables = ("{" + ",".join(_fault_keys(*one)) + "}" for one in struck)
    return f"--set=fault=[{','.join(tables)}]"


def new_directory():
    return Path(tempfile.mkdtemp(dir=TMP)) / "run"


def simulate(*words, out=None):
    return as_json("simulate", *words, "--out", out or new_directory())


def page_data(run):
    page = (Path(run) / "report.html").read_text()
    return json.loads(re.search(r'type="application/json">(.*?)</script>', page, re.S)[1])


def run_id(run):
    return f"{json.loads((TMP / run / 'run.json').read_text())['id']:016x}"


def rows(run):
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([PROGRAM, "export", run], text=True, **pipes) as export:
        lines = csv.reader(export.stdout)
        next(lines, None)
        for segment, phone, _, layer, cause, absent in lines:
            yield Row(int(segment), int(phone), int(layer), cause, absent)


def outcomes(run, wanted=lambda phone: True):
    """How many there are, by segment and by kind: an absence, or else the cause."""
    found = (row for row in rows(run) if wanted(row.phone))
    return collections.Counter((row.segment, row.absent or row.cause) for row in found)


def spoilt(counts, segments=None):
    """Of those, the present ones that the rehearsal spoilt: in all, or in these segments."""
    chosen = (key for key in counts if segments is None or key[0] in segments)
    return sum(counts[key] for key in chosen if key[1] in SPOILT)


def spoilt_by_segment(run):
    found = (row for row in rows(run) if not row.absent and row.cause in SPOILT)
    return collections.Counter(row.segment for row in found)


def harm(verdict):
    """The same by cause, from a verdict."""
    return {cause: verdict["causes"][cause] for cause in SPOILT if verdict["causes"].get(cause)}


def summary(verdict):
    return (
        f"{verdict['verdict']}; {verdict['phones']} phones; present and spoilt {harm(verdict)}; "
        f"absent {verdict['absences']}; unreported {verdict['unreported']}"
    )
