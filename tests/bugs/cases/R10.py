"""The operator's log lines go to standard output, so `--json` is no longer one object."""

import json
import sys

from bugs.harness.case import BUG, RIGHT, TMP
from bugs.harness.lab import LabCluster


def trial():
    cluster = LabCluster(2).start()
    cluster.rehearse("run", [], "--segments=2")
    for file in (TMP / "run").glob("outcomes.db-*"):
        file.unlink()
    (TMP / "run" / "outcomes.db").write_bytes(b"x" * 8192)
    output = cluster.fetch("run").printed
    print("standard output begins:", output[:100].replace(str(TMP), "").splitlines()[0])
    try:
        json.loads(output)
    except ValueError:
        print(
            f"lines that are no JSON: {sum(line.startswith('[') for line in output.splitlines())}"
        )
        return BUG
    print("it is one JSON object")
    return RIGHT


sys.exit(trial())
