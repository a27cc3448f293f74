"""A last segment that lacks its base layer must be refused, like one that lacks another layer."""

import json
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call
from bugs.harness.library import GROUPS


def without(out, layer):
    Path(out).mkdir()
    for segment in range(10):
        for each in (1, 2, 3):
            if each != layer or segment < 6:
                Path(out, f"s{segment}-{each}.bin").write_bytes(bytes(20000))
    Path("s.toml").write_text(
        f'budget = 300\n[video]\nfiles = "{out}/s{{segment}}-{{layer}}.bin"\n' + GROUPS
    )
    result = call("simulate", "s.toml", "--out", f"{out}/run", "--json")
    return result.returncode, json.loads(result.stdout)


if without("whole", 0)[1].get("segments") != 10 or without("control", 2)[0] != 2:
    finish(UNSURE, "the control failed")
status, result = without("base", 1)
finish(
    int(status != 2),
    (
        f"with no base in segments 6 to 9 of 10: status {status}, "
        f"{result.get('error') or result['verdict']}, {result.get('segments')} segments"
    ),
)
