"""Builds the product with each planted bug, and runs a schedule that must expose it."""

import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from promises.judge.findings import Rule
from promises.runner import Job, run_all
from promises.schema import REPOSITORY


@dataclass(frozen=True)
class Bug:
    name: str
    schedule: str
    rule: Rule

    @property
    def patch(self) -> Path:
        return Path(__file__).with_name(f"{self.name}.patch")


BUGS = {
    bug.name: bug
    for bug in (
        Bug("skipped-verification", "corruption", Rule.TRUE_LAYERS),
        Bug("air-before-commit", "towers_cut_from_store", Rule.COMMIT_FIRST),
        Bug("overwritten-plan", "towers", Rule.ONE_PLAN),
        Bug("forgotten-plan", "etcd_trap", Rule.COMMIT_FIRST),
        Bug("late-called-on-time", "receivers", Rule.DEADLINE),
        Bug("acknowledged-before-sync", "collectors", Rule.DURABLE),
        Bug("report-counted-twice", "corruption", Rule.COUNTED_ONCE),
        Bug("overload-called-absence", "overload", Rule.ABSENCE),
        Bug("unchecked-datagram", "forged_datagrams", Rule.STRANGERS),
    )
}


def patch_command(bug: Bug, tree: Path) -> list[str]:
    """A patch has no context, so it applies for as long as the line that it changes stands."""
    options = ["-p1", "--force", "--ignore-whitespace", "--no-backup-if-mismatch"]
    return ["patch", *options, "--quiet", f"--directory={tree}", f"--input={bug.patch}"]


def show_caught(bugs: list[Bug], home: Path) -> bool:
    home.mkdir(parents=True)
    programs = _build_each(bugs, home)
    jobs = {bug: Job(bug.schedule, programs[bug], home / bug.name / "trial") for bug in bugs}
    results = run_all(list(jobs.values()))
    all_caught = True
    for bug, job in jobs.items():
        findings = results[job].findings
        if findings and bug.rule in findings["violations"]:
            count, example = findings["violations"][bug.rule], findings["examples"][bug.rule][0]
            print(f"caught {bug.name}: {count} violations of '{bug.rule}', first {example}")
        else:
            print(f"MISSED {bug.name}:\n{results[job].output}")
            all_caught = False
    return all_caught


def _build_each(bugs: list[Bug], home: Path) -> dict[Bug, Path]:
    """One copy of the source takes the patches in turn, so each build is a small one."""
    tree, build = home / "source", home / "build"
    shutil.copytree(
        REPOSITORY, tree, ignore=shutil.ignore_patterns(".git", "build", "build-*", "out")
    )
    # A planted bug may leave a variable unused.
    options = ["-DLAYERCAST_TESTS=OFF", "-DCMAKE_CXX_FLAGS=-w"]
    subprocess.run(["cmake", "-S", tree, "-B", build, *options], check=True, capture_output=True)
    programs = {}
    for bug in bugs:
        print(f"building with {bug.name}", flush=True)
        subprocess.run(patch_command(bug, tree), check=True)
        jobs = f"--parallel={len(os.sched_getaffinity(0))}"
        subprocess.run(["cmake", "--build", build, jobs], check=True, stdout=subprocess.DEVNULL)
        subprocess.run([*patch_command(bug, tree), "--reverse"], check=True)
        (home / bug.name).mkdir()
        for program in build.glob("layercast*"):
            shutil.copy(program, home / bug.name)
        programs[bug] = home / bug.name / "layercast"
    return programs
