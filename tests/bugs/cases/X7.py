"""`init` and `run` must not replace files that they did not write."""

import sys
import tempfile
from pathlib import Path

from bugs.harness.cluster import FOUR_PHONES
from bugs.harness.commands import call

CASES = [
    (
        ["authority.pem", "keys/operator/private-key.pem"],
        lambda out: [
            "init",
            out,
            "--stores",
            "a,b,c",
            "--towers",
            "d,e",
            "--collectors",
            "f,g,h",
            "--hosts",
            "i",
        ],
    ),
    (["nodes.json"], lambda out: ["run", FOUR_PHONES, "--segments", "2", "--out", out]),
]
replaced = []
for names, command in CASES:
    with tempfile.TemporaryDirectory() as folder:
        files = [Path(folder) / name for name in names]
        for file in files:
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text("the user's own\n")
        words = command(folder)
        status = call(*words, timeout=80).returncode
        print(words[0], "exited with", status)
        replaced += [
            name
            for name, file in zip(names, files)
            if not file.exists() or file.read_text() != "the user's own\n"
        ]
print(f"{len(replaced)} of the user's 3 files were replaced: {replaced}")
sys.exit(int(bool(replaced)))
