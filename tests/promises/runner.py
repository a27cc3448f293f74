"""Runs a named schedule, or a match, in a process and namespaces of its own."""

import json
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from promises.lab.trial import CHECK
from promises.schema import REPOSITORY

LIMIT_S = 400


def default_program() -> Path:
    return Path(os.environ.get("LAYERCAST", REPOSITORY / "build" / "layercast")).resolve()


@dataclass(frozen=True)
class Job:
    schedule: str
    program: Path
    home: Path


@dataclass(frozen=True)
class Result:
    output: str
    # As in findings.json. None if the trial did not get that far.
    findings: dict[str, Any] | None


def run(job: Job) -> Result:
    return check(["trial", job.schedule], job.program, job.home)


def check(command: list[str], program: Path, home: Path) -> Result:
    limit = ["timeout", "--signal=KILL", str(LIMIT_S)]
    options = [f"--program={program}", f"--out={home}"]
    trial = subprocess.run(
        [*limit, sys.executable, str(CHECK), *command, *options],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        # Linux shares the CPU between sessions first, so no trial starves another's receivers.
        start_new_session=True,
    )
    findings = home / "findings.json"
    output = f"{trial.stdout}The run, the history and the logs are in {home}."
    return Result(output, json.loads(findings.read_text()) if findings.exists() else None)
