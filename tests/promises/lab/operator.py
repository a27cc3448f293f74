"""The operator's commands, and what can befall its machine."""

import json
import shutil
import subprocess
import time
from dataclasses import replace
from pathlib import Path

from promises.faults import Fault, Kind
from promises.history import now


class Operator:
    """Of one run, which it keeps in `out`."""

    def __init__(self, program: Path, cluster: Path, out: Path, wait_s: int) -> None:
        self._program = program
        self._out = out
        self._options = [f"--cluster={cluster}", f"--wait={wait_s}"]
        self._log = out.with_suffix(".log")
        self._process: subprocess.Popen[bytes] | None = None

    def run(self, scenario: Path, *options: str) -> None:
        self._start("run", str(scenario), f"--out={self._out}", *options)

    def fetch(self, run: int | None) -> None:
        """That run, or else the directory's own or the latest."""
        self._start("report", str(self._out), *([] if run is None else [f"--run={run}"]))

    def strike(self, fault: Fault) -> Fault:
        """As Lab.strike, for a kill or a wipe. Nothing starts it again."""
        assert self._process is not None
        time.sleep(max(0.0, fault.start - now()))
        self._process.kill()
        self._process.wait()
        if fault.kind is Kind.WIPE:
            shutil.rmtree(self._out)
        return replace(fault, start=now(), end=now())

    def has_ended(self) -> bool:
        return self._process is None or self._process.poll() is not None

    def expect_a_verdict(self) -> None:
        if self._process is None or self._process.returncode not in (0, 1):
            raise RuntimeError(f"the operator failed: {self.output()}")

    def output(self) -> str:
        return self._log.read_text()

    def slowest_acknowledgement_s(self) -> float:
        command = [str(self._program), "report", str(self._out), "--json"]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
        return float(max(report["acknowledgement_ms"].values())) / 1000

    def _start(self, *words: str) -> None:
        with self._log.open("ab") as log:
            command = [str(self._program), *words, *self._options]
            self._process = subprocess.Popen(command, stdout=log, stderr=log)
