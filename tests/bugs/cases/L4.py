"""After `explain --dump`, the folder must hold only the layers that this phone verified."""

import json
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call
from bugs.harness.library import SMALL

Path("s.toml").write_text(SMALL)
call(
    "simulate",
    "s.toml",
    "--segments",
    2,
    "--out",
    "four",
    "--seed",
    5,
    "--set",
    "video.layer_kbps=[200,400,500,600]",
)
call("simulate", "s.toml", "--segments", 2, "--out", "two")


def dump(run, folder):
    told = call("explain", run, "--phone", 0, "--segment", 0, "--dump", folder, "--json")
    return json.loads(told.stdout)["layer"], sorted(file.name for file in Path(folder).iterdir())


if dump("two", "fresh") != (2, ["layer1.bin", "layer2.bin"]) or dump("four", "used")[0] != 4:
    finish(UNSURE, "the control failed")
layer, files = dump("two", "used")
finish(
    int(len(files) != layer),
    f"the phone verified {layer} layers, and the dump holds {' '.join(files)}",
)
