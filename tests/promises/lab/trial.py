"""One rehearsal in the lab: recorded, struck by a schedule of faults, and judged."""

import concurrent.futures
import contextlib
import json
import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from promises.faults import Fault, write_faults
from promises.history import History, Started, now, parse_event
from promises.judge.findings import Findings
from promises.judge.judgement import Case, judge
from promises.lab.conditions import PERFECT, Conditions
from promises.lab.lab import Lab
from promises.record.recorder import RECORD_FILE
from promises.run_directory import RunDirectory

CHECK = Path(__file__).resolve().parents[1] / "check"
# A program that is built beside `layercast`.
RIVAL_SIMULATION = "rival_simulation"
INSIDE = "LAYERCAST_LAB"
TEND_S = 0.02
START_LIMIT_S = 60.0
# Until this long before the air, the recorder may still learn the time better.
LAST_ANSWER_S = 1.0
WAIT_S = 20
# The operator waits longer for a great crowd of them to start.
RECEIVERS_STARTED_PER_S = 300
USAGE_EVERY_S = 30.0
LOOK_EVERY_S = 0.23


@dataclass(frozen=True)
class Trial:
    scenario: Path
    # For both `run` and `simulate`, such as --segments=30.
    options: list[str]
    # In run time.
    faults: list[Fault]
    hosts: int
    receivers_per_host: int
    # The second tower proposes other plans than the first.
    rival_towers: bool = False
    conditions: Conditions = PERFECT

    @property
    def wait_s(self) -> int:
        return WAIT_S + self.hosts * self.receivers_per_host // RECEIVERS_STARTED_PER_S


def enter_namespaces() -> None:
    """Starts this command again in namespaces of its own, which needs no privilege.

    Nothing in them can reach another machine, and every process ends with the command.
    """
    if INSIDE not in os.environ:
        spaces = ["--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        unshare = ["setpriv", "--pdeathsig=KILL", "unshare", *spaces]
        reaper_of_orphans = ["sh", "-c", '"$@"; exit', "sh"]
        environment = os.environ | {INSIDE: "1", "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin"}
        command = [*unshare, *reaper_of_orphans, sys.executable, *sys.argv]
        sys.exit(subprocess.run(command, env=environment).returncode)
    subprocess.run(["mount", "-t", "tmpfs", "run", "/run"], check=True)


def conduct(trial: Trial, program: Path, home: Path) -> Findings:
    """Leaves the run, the history, every node's log and findings.json in `home`."""
    home.mkdir(parents=True)
    faults, meters = _Rehearsal(trial, program, home).hold()
    write_faults(home / "faults.csv", faults)
    simulations = _simulate(trial, program, home)
    run = RunDirectory(home / "run")
    history = History.read(home / "history", run.settings.run)
    findings = judge(Case(program, run, simulations, history, faults))
    findings.figures.update(meters)
    (home / "findings.json").write_text(json.dumps(findings.as_json(), indent=1))
    return findings


def _simulate(trial: Trial, program: Path, home: Path) -> list[RunDirectory]:
    """Under each tower's proposals."""
    commands = {"simulation": [program, "simulate", trial.scenario, *trial.options, "--out"]}
    if trial.rival_towers:
        commands["rival"] = [program.with_name(RIVAL_SIMULATION), home / "run"]
    with (home / "simulate.log").open("wb") as log:
        for out, command in commands.items():
            subprocess.run([*map(str, command), home / out], stdout=log, stderr=log)
    return [RunDirectory(home / out) for out in commands]


class _Rehearsal:
    def __init__(self, trial: Trial, program: Path, home: Path) -> None:
        self._trial = trial
        self._program = program
        self._home = home
        self._lab = Lab(
            program, home, trial.hosts, trial.faults, trial.conditions, trial.rival_towers
        )
        self._usage = (home / "usage.csv").open("w", buffering=1)
        self._usage.write("time,node,memory_bytes,disk_bytes,receiver_bytes\n")
        self._usage_noted = self._looked = now()
        self._run: int | None = None

    def hold(self) -> tuple[list[Fault], Counter[str]]:
        """Returns the faults as they struck, and the lab's meters."""
        self._lab.tend()
        recorder = subprocess.Popen(
            [sys.executable, CHECK, "record", self._lab.cluster.path, self._home / "history"]
        )
        self._tend_until(lambda: self._lab.store_leader() is not None, START_LIMIT_S)
        self._lab.keep_old_copies()
        operator = self._start_operator()
        start = self._await_air(operator)
        with concurrent.futures.ThreadPoolExecutor(1 + len(self._trial.faults)) as threads:
            strikes = []
            for fault in sorted(self._trial.faults, key=lambda fault: fault.start):
                # Its thread starts a second early, and waits for the moment itself.
                self._tend_until(lambda: now() > start + fault.start - 1)
                strikes.append(threads.submit(self._lab.strike, fault.shifted(start)))
            self._tend_until(lambda: all(strike.done() for strike in strikes))
        self._tend_until(lambda: operator.poll() is not None)
        recorder.terminate()
        if recorder.wait() != 0 or operator.returncode not in (0, 1):
            raise RuntimeError(f"the recorder or the operator failed: see {self._home}")
        meters = self._lab.read_meters()
        with contextlib.ExitStack() as stack:
            for node in self._lab.nodes.values():
                stack.enter_context(node.killed())
        return [strike.result() for strike in strikes], meters

    def _start_operator(self) -> "subprocess.Popen[bytes]":
        trial = self._trial
        options = [
            f"--cluster={self._lab.cluster.path}",
            f"--out={self._home / 'run'}",
            f"--receivers-per-host={trial.receivers_per_host}",
            f"--wait={trial.wait_s}",
        ]
        command = [str(self._program), "run", str(trial.scenario), *options, *trial.options]
        with (self._home / "run.log").open("wb") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def _await_air(self, operator: "subprocess.Popen[bytes]") -> float:
        """When segment 0 begins."""
        record = self._home / "history" / RECORD_FILE

        def answers() -> list[Started]:
            lines = record.read_text().split("\n")[:-1] if record.exists() else []
            return [event for event in map(parse_event, lines) if isinstance(event, Started)]

        def is_near() -> bool:
            return any(now() > started.latest - LAST_ANSWER_S for started in answers())

        limit_s = START_LIMIT_S + self._trial.wait_s
        self._tend_until(lambda: is_near() or operator.poll() is not None, limit_s)
        if not is_near():
            raise RuntimeError(f"nothing went on air: {(self._home / 'run.log').read_text()}")
        best = answers()[-1]
        self._run = best.run
        return best.latest

    def _tend_until(self, done: Callable[[], bool], limit_s: float = float("inf")) -> None:
        limit = now() + limit_s
        while not done() and now() < limit:
            self._lab.tend()
            if now() > self._usage_noted + USAGE_EVERY_S:
                self._note_usage()
            if self._run is not None and now() > self._looked + LOOK_EVERY_S:
                self._looked = now()
                self._lab.look_into_a_ring(self._run)
            time.sleep(TEND_S)

    def _note_usage(self) -> None:
        self._usage_noted = now()
        for name, node in self._lab.nodes.items():
            memory, receiver = node.memory_bytes()
            self._usage.write(f"{now():.0f},{name},{memory},{node.disk.used_bytes()},{receiver}\n")
            self._lab.tend()
