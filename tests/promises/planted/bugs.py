"""Builds the product with each planted bug, and runs a schedule that must expose it."""

import concurrent.futures
import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from promises.judge.findings import Rule
from promises.judge.judgement import RETURNS
from promises.lab.trial import RIVAL_SIMULATION
from promises.runner import Job, Result, run_all
from promises.schedules import SCHEDULES
from promises.schema import REPOSITORY

PROGRAMS = ("layercast", "layercast-receiver")


@dataclass(frozen=True)
class Bug:
    name: str
    schedule: str
    # A rule, or another of the schedule's objections.
    objection: str

    @property
    def patch(self) -> Path:
        return Path(__file__).with_name(f"{self.name}.patch")

    @property
    def source(self) -> str:
        """The one file that the patch changes."""
        return self.patch.read_text().partition("+++ b/")[2].split()[0]

    def caught_in(self, result: Result) -> bool:
        findings = result.findings
        return findings is not None and self.objection in SCHEDULES[self.schedule].objections(
            findings
        )


BUGS = {
    bug.name: bug
    for bug in (
        Bug("skipped-verification", "corruption", Rule.TRUE_LAYERS),
        Bug("air-before-commit", "towers_cut_from_store", Rule.COMMIT_FIRST),
        Bug("sent-before-commit", "partial_coverage", Rule.COMMIT_FIRST),
        Bug("released-early", "partial_coverage", Rule.EARLY),
        Bug("overwritten-plan", "towers", Rule.ONE_PLAN),
        Bug("forgotten-plan", "etcd_trap", Rule.COMMIT_FIRST),
        Bug("late-called-on-time", "receivers", Rule.DEADLINE),
        Bug("acknowledged-before-sync", "collectors", Rule.DURABLE),
        Bug("report-counted-twice", "corruption", Rule.COUNTED_ONCE),
        Bug("overload-called-absence", "overload", Rule.ABSENCE),
        Bug("unchecked-datagram", "forged_datagrams", Rule.STRANGERS),
        Bug("clock-by-lower-bound", "operator_dies", Rule.DEADLINE),
        Bug("doubt-costs-decoding", "operator_dies", Rule.SHARE),
        Bug("brief-pause-excuses-slots", "small_faults_while_the_feed_fails", Rule.ABSENCE),
        Bug("absent-from-silence", "small_faults_while_towers_are_dead", Rule.ABSENCE),
        Bug("claim-from-silence", "whole_blocks_away_while_towers_are_dead", Rule.ABSENCE),
        Bug("dead-collectors-prove-a-cut", "feed_cut_with_all_collectors_out", Rule.ABSENCE),
        Bug("neighbour-proves-a-cut", "feed_cut_with_a_collector_beside_a_tower", Rule.ABSENCE),
        Bug("lost-reports-called-down", "failing_disks_cut_from_the_collectors", Rule.ABSENCE),
        Bug("hanging-disk-believed", "failing_disks_cut_from_the_collectors", Rule.ABSENCE),
        Bug("late-tower-never-skips", "towers_fall_behind", f"no {RETURNS}"),
        Bug("one-plan-at-a-time", "slow_store", "outcomes changed: off_air"),
        Bug("damaged-ledger-kept", "ledger_bits_flip", Rule.RECOVERY),
        Bug("next-run-deletes-plans", "two_runs", Rule.TRUE_LAYERS),
    )
}


def show_caught(bugs: list[Bug], program: Path, home: Path) -> bool:
    home.mkdir(parents=True)
    jobs = plant_all(bugs, program, home)
    results = run_all(list(jobs.values()))
    for bug in bugs:
        result = results[jobs[bug.name]]
        if result.findings and bug.caught_in(result):
            example = result.findings["examples"].get(bug.objection, [""])[0]
            print(f"caught {bug.name} by '{bug.objection}'. {example}")
        else:
            print(f"MISSED {bug.name}:\n{result.output}")
    return all(bug.caught_in(results[jobs[bug.name]]) for bug in bugs)


def plant_all(bugs: list[Bug], program: Path, home: Path) -> dict[str, Job]:
    """`program` must lie in its build directory."""
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        jobs = threads.map(lambda bug: _plant(bug, program.parent, home / bug.name), bugs)
        return {bug.name: job for bug, job in zip(bugs, jobs)}


def _plant(bug: Bug, build: Path, home: Path) -> Job:
    """Compiles the one patched file, and links it in ahead of the build's own libraries."""
    home.mkdir()
    patched, planted = home / "patched.cpp", home / "patched.o"
    # A patch has no context, so it applies for as long as the line that it changes stands.
    options = ["--force", "--ignore-whitespace", "--quiet", f"--output={patched}"]
    subprocess.run(["patch", *options, REPOSITORY / bug.source, bug.patch], check=True)

    steps = {name: _commands(build, name) for name in PROGRAMS}
    compiling = next(c for each in steps.values() for c in each if c.endswith(f"/{bug.source}"))
    # A planted bug may leave a variable unused.
    _run(f"{compiling.partition(' -MD ')[0]} -w -o {planted} -c {patched}", build)
    for helper in (*PROGRAMS, RIVAL_SIMULATION, "etcd"):
        if (build / helper).exists():
            shutil.copy(build / helper, home)
    for name, (*before, linking) in steps.items():
        if compiling in before:
            _run(linking.replace(f" -o {name} ", f" {planted} -o {home / name} "), build)
    return Job(bug.schedule, home / PROGRAMS[0], home / "trial")


def _commands(build: Path, target: str) -> list[str]:
    """All that make the target. The last links it."""
    command = ["ninja", "-C", str(build), "-t", "commands", target]
    return subprocess.check_output(command, text=True).splitlines()


def _run(command: str, build: Path) -> None:
    subprocess.run(command, shell=True, cwd=build, check=True)
