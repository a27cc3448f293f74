"""One rehearsal in the lab: recorded, struck by a schedule of faults, and judged."""

import concurrent.futures
import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from promises import margins
from promises.faults import MACHINE, OPERATOR, Fault, Kind, write_faults
from promises.history import History, Started, now, parse_event
from promises.judge.findings import Findings
from promises.judge.judgement import Case, judge
from promises.lab.conditions import PERFECT, Conditions
from promises.lab.lab import Lab
from promises.lab.machine import stall
from promises.lab.operator import Operator
from promises.lab.witness import Witness
from promises.record.recorder import RECORD_FILE
from promises.run_directory import RunDirectory, Settings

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
FIT = "--phones=5000000", "--fit"
STAND_INS = ("--stand-ins=always",)
OFF_AIR_NOTICES = "times that run said that segments were off air"
STALE_TIMES = "acknowledgements in the next run that took longer than all of it"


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
    # Nodes that share the machine of another. A cut of one must be a cut of both.
    lodgers: dict[str, str] = field(default_factory=dict)
    # Another run follows. If the operator was struck, the first is fetched only after that.
    followed: bool = False
    # Receivers, such as "host-1/0", that are stopped at their work in each segment.
    stopped: tuple[str, ...] = ()
    # The crowd is as large as `--fit` makes it.
    fitted: bool = False
    stand_ins: bool = False
    # When one more host is added to the cluster, in run time.
    join_s: float | None = None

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


def hold(trial: Trial, program: Path, home: Path) -> tuple[list[Fault], Counter[str]]:
    """Leaves the run, the history and every node's log in `home`. Returns the faults as they
    struck, and the lab's meters.
    """
    home.mkdir(parents=True)
    witness = Witness()
    try:
        faults, meters = _Rehearsal(trial, program, home).hold()
    finally:
        stalls = witness.stop()
        (home / "delays.txt").write_text("".join(f"{delay}\n" for delay in witness.delays))
    faults += stalls
    write_faults(home / "faults.csv", faults)
    return faults, meters


def conduct(trial: Trial, program: Path, home: Path) -> Findings:
    """Holds it, judges it, and adds findings.json."""
    faults, meters = hold(trial, program, home)
    run = RunDirectory(home / "run")
    simulations = _simulate(trial, program, home, run.settings.phones)
    history = History.read(home / "history", run.settings.run)
    findings = judge(Case(program, run, simulations, history, faults))
    findings.figures.update(meters)
    (home / "findings.json").write_text(json.dumps(findings.as_json(), indent=1))
    return findings


def _simulate(trial: Trial, program: Path, home: Path, phones: int) -> list[RunDirectory]:
    """Under each tower's proposals."""
    options = [*trial.options, f"--phones={phones}"] if trial.fitted else trial.options
    commands = {"simulation": [program, "simulate", trial.scenario, *options, "--out"]}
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
            program,
            home,
            trial.hosts,
            trial.faults,
            trial.conditions,
            trial.rival_towers,
            trial.lodgers,
        )
        self._usage = (home / "usage.csv").open("w", buffering=1)
        self._usage.write("time,node,memory_bytes,disk_bytes,receiver_bytes\n")
        self._usage_noted = self._looked = now()
        self._started: Started | None = None

    def hold(self) -> tuple[list[Fault], Counter[str]]:
        """Returns the faults as they struck, and the lab's meters."""
        self._lab.tend()
        recorder = subprocess.Popen(
            [sys.executable, CHECK, "record", self._lab.cluster.path, self._home / "history"]
        )
        self._tend_until(lambda: self._lab.store_leader() is not None, START_LIMIT_S)
        self._lab.keep_old_copies()
        trial = self._trial
        options = [*trial.options, *FIT * trial.fitted, *STAND_INS * trial.stand_ins]
        operator = self._start_run("run", options)
        started = self._started = self._await_air(operator)
        settings = Settings((self._home / "run" / "run.json").read_text())
        faults = self._strike_and_watch(operator, started, settings)
        end = started.latest + settings.segments * settings.segment_s + settings.deadline_s
        self._tend_until(lambda: operator.has_ended() and now() > end)
        meters = self._hold_another() if self._trial.followed else Counter()
        if struck := {fault.kind for fault in faults if fault.target == OPERATOR}:
            operator.fetch(started.run if self._trial.followed and Kind.WIPE in struck else None)
            self._tend_until(operator.has_ended)
        recorder.terminate()
        if recorder.wait() != 0:
            raise RuntimeError(f"the recorder failed: see {self._home}")
        operator.expect_a_verdict()
        meters[OFF_AIR_NOTICES] = operator.output().lower().count("off air from segment")
        meters += self._lab.read_meters()
        with contextlib.ExitStack() as stack:
            for node in self._lab.nodes.values():
                stack.enter_context(node.killed())
                node.disk.discard_scratch()
        return faults, meters

    def _strike_and_watch(
        self, operator: Operator, started: Started, settings: Settings
    ) -> list[Fault]:
        lab, stopped = self._lab, self._trial.stopped
        threading.Thread(target=lab.watch_openings, args=(started, settings), daemon=True).start()
        with concurrent.futures.ThreadPoolExecutor(1 + len(stopped)) as threads:
            times = [] if self._trial.join_s is None else [started.latest + self._trial.join_s]
            joins = [threads.submit(lab.add_host, at) for at in times]
            stops = [threads.submit(lab.stop_at_work, each, started, settings) for each in stopped]
            faults = self._strike_all(operator, started.latest)
            self._tend_until(lambda: all(stop.done() for stop in stops))
        for join in joins:
            join.result()
        return faults + [pause for stop in stops for pause in stop.result()]

    def _strike_all(self, operator: Operator, start: float) -> list[Fault]:
        with concurrent.futures.ThreadPoolExecutor(1 + len(self._trial.faults)) as threads:
            strikes = []
            ways: dict[str, Callable[[Fault], Fault | None]]
            ways = {OPERATOR: operator.strike, MACHINE: stall}
            for fault in sorted(self._trial.faults, key=lambda fault: fault.start):
                # Its thread starts a second early, and waits for the moment itself.
                self._tend_until(lambda: now() > start + fault.start - 1)
                strike = ways.get(fault.target, self._lab.strike)
                strikes.append(threads.submit(strike, fault.shifted(start)))
            self._tend_until(lambda: all(strike.done() for strike in strikes))
        return [struck for strike in strikes if (struck := strike.result())]

    def _start_run(self, name: str, options: list[str]) -> Operator:
        trial = self._trial
        operator = Operator(self._program, self._lab.cluster.path, self._home / name, trial.wait_s)
        # By default, `run` may leave out one host in ten.
        if trial.hosts >= 10:
            options = [*options, f"--min-hosts={trial.hosts}"]
        operator.run(trial.scenario, f"--receivers-per-host={trial.receivers_per_host}", *options)
        return operator

    def _hold_another(self) -> Counter[str]:
        began = now()
        operator = self._start_run("next-run", ["--segments=3"])
        self._tend_until(operator.has_ended)
        operator.expect_a_verdict()
        return Counter({STALE_TIMES: int(operator.slowest_acknowledgement_s() > now() - began)})

    def _await_air(self, operator: Operator) -> Started:
        """Returns the best answer about the time."""
        record = self._home / "history" / RECORD_FILE

        def answers() -> list[Started]:
            lines = record.read_text().split("\n")[:-1] if record.exists() else []
            return [event for event in map(parse_event, lines) if isinstance(event, Started)]

        def is_near() -> bool:
            return any(now() > started.latest - LAST_ANSWER_S for started in answers())

        limit_s = START_LIMIT_S + self._trial.wait_s
        self._tend_until(lambda: is_near() or operator.has_ended(), limit_s)
        if not is_near():
            raise RuntimeError(f"nothing went on air: {operator.output()}")
        return answers()[-1]

    def _tend_until(self, done: Callable[[], bool], limit_s: float = float("inf")) -> None:
        began = now()
        while not done() and now() < began + limit_s:
            self._lab.tend()
            if now() > self._usage_noted + USAGE_EVERY_S:
                self._note_usage()
            if self._started is not None and now() > self._looked + LOOK_EVERY_S:
                self._looked = now()
                self._lab.look_into_a_ring(self._started)
            time.sleep(TEND_S)
        margins.note("a wait of the lab's", now() - began, limit_s)

    def _note_usage(self) -> None:
        self._usage_noted = now()
        for name, node in self._lab.nodes.items():
            memory, receiver = node.memory_bytes()
            self._usage.write(f"{now():.0f},{name},{memory},{node.disk.used_bytes()},{receiver}\n")
            self._lab.tend()
