"""One flipped bit in a tower's stored record must not change exported rows with no word of damage.

With --control, no bit is flipped.
"""

import contextlib
import sqlite3

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import call
from bugs.harness.runs import Command

FAULTS = """
[[fault]]
at_s = 0
action = "kill"
node = "tower-2"
for_s = 12

[[fault]]
at_s = 1
action = "cut"
node = "host-2"
for_s = 5
"""


def trial(cluster):
    scenario = TMP / "cut.toml"
    scenario.write_text(FORTY_PHONES.read_text() + FAULTS)
    run = cluster.start().serving().run("match", "--segments=9", scenario=scenario).finish()
    need(run.verdict == "kept", f"the run was {run.verdict}")
    cluster.stop()
    before = call("export", "match").stdout.splitlines()
    cut = [int(row.split(",")[0]) for row in before if row.endswith(",cut_off")]
    need(cut, "nobody was cut off")

    # The database is only read, to learn where the record lies.
    file = TMP / "match/outcomes.db"
    with contextlib.closing(sqlite3.connect(f"file:{file}?immutable=1", uri=True)) as database:
        query = (
            "SELECT bytes FROM reports JOIN writers ON writer = number WHERE segment = ? AND host"
            " >= 2"
        )
        records = database.execute(query, [cut[len(cut) // 2]]).fetchall()
    content = bytearray(file.read_bytes())
    need(
        len(records) == 1 and content.count(records[0][0]) == 1, "the tower's record was not found"
    )
    if not CONTROL:
        content[content.index(records[0][0]) + len(records[0][0]) // 2] ^= 1
    file.write_bytes(content)

    export = call("export", "match")
    false = sorted(set(export.stdout.splitlines()) - set(before))
    verdict = Command("report", "match").finish(100).verdict
    figure = (
        f"export has {len(false)} other rows {false[:1]}, status {export.returncode}, and says"
        f" {export.stderr!r}; the verdict is {verdict}"
    )
    return (not false or export.returncode == 2) and verdict != "broken", figure


conclude(*trial(small_cluster(2, FORTY_PHONES)))
