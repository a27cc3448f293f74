"""Commands in the background, above all `run`."""

import contextlib
import itertools
import json
import re
import subprocess
import time

from cases.harness.case import PROGRAM, TMP, need, need_the_machine, wait_for, write
from cases.harness.commands import as_json, outcomes
from cases.harness.processes import children, kill, start, words_of
from promises import margins

# A few hundred cheap phones, so that no outcome depends on the machine's speed.
STAND = """
packet_bytes = 200
budget = 300
[video]
layer_packets = [12, 24, 48]
[[group]]
name = "stand"
phones = 400
target_layer = 2
loss = [0.02, 0.10]
"""

_numbers = itertools.count()


class Command:
    """It starts at once, with --json. `prefix` is a command that runs it."""

    def __init__(self, *words, prefix=(), program=PROGRAM):
        self._out = TMP / f"command-{next(_numbers)}.out"
        self._err = self._out.with_suffix(".err")
        with self._out.open("wb") as out:
            self.process = start([*prefix, program, *words, "--json"], self._err, stdout=out)

    def finish(self, limit_s=60):
        """Its status is None if it has not ended by then."""
        began = time.monotonic()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(limit_s)
            margins.note("a command's end", time.monotonic() - began, limit_s)
        return self

    def kill(self):
        kill(self.process)

    @property
    def status(self):
        return self.process.poll()

    @property
    def said(self):
        return self._err.read_text()

    @property
    def printed(self):
        return self._out.read_text()

    @property
    def json(self):
        with contextlib.suppress(ValueError):
            return json.loads(self.printed)
        return {}

    @property
    def verdict(self):
        return self.json.get("verdict") or self.json.get("error") or "no answer"


class Run(Command):
    """The scenario is a file, or its text."""

    def __init__(self, out, scenario, *options, **how):
        if "--fit" in options:
            need_the_machine()
        self.out = TMP / out
        self._last_at = 0
        if isinstance(scenario, str):
            scenario = write(f"{out}.toml", scenario)
        super().__init__("run", scenario, "--out", self.out, *options, **how)

    def _has_aired(self):
        return "On air." in self.said

    def goes_on_air(self, limit_s=60):
        """Waits for run time 0."""
        wait_for(lambda: self._has_aired() or self.status is not None, limit_s, 0.005)
        self.zero = time.monotonic()
        return self._has_aired()

    def on_air(self, limit_s=60):
        need(self.goes_on_air(limit_s), f"nothing went on air: {self.said[-400:]}")
        return self

    def at(self, seconds):
        """Notes how much of the time since the last call the case's own steps took."""
        passed = time.monotonic() - self.zero
        margins.note("the steps before a strike", passed - self._last_at, seconds - self._last_at)
        time.sleep(max(0, seconds - passed))
        margins.note_strike(time.monotonic() - self.zero - seconds)
        self._last_at = seconds

    def pid_of(self, name):
        """Of a local run's node."""
        return next(pid for pid in children(self.process.pid) if name in words_of(pid))

    def live_port(self):
        return int(re.search(r"http://127.0.0.1:(\d+)", self.said)[1])

    def wait(self, limit_s=120):
        need(self.finish(limit_s).status is not None, f"the run did not end within {limit_s} s")
        return self.status

    def refused(self):
        return self.wait() in (2, 4) and not self._has_aired()

    def advised(self, option):
        """The number that its refusal offers for the option."""
        if "--phones" in option:
            need_the_machine()
        advice = self.refused() and re.findall(rf"{option} (\d+)", self.said)
        need(advice, f"no {option} was offered: {self.said[-400:]}")
        return int(advice[0])

    def result(self):
        """The verdict's object, once it has ended."""
        need(self.wait() in (0, 1), f"the run failed: {self.said[-400:]}")
        # A slower one is in the verdict, and many cases provoke it.
        if (resumed := self.json.get("slowest_resume") or 0) <= 2:
            margins.note("segments to resume", resumed, 2)
        return self.json

    def counts(self, *wanted):
        return outcomes(self.out, *wanted)


def silent_hosts(verdict):
    """Those that have not given their own account of the whole run."""
    return verdict["unreported_hosts"] + verdict.get("hosts_gone", [])


def verdict_of(out, *options):
    return as_json("report", out, *options)


def largest_accepted(scenario, *options):
    """The crowd that `run` advises for this machine, when it refuses a far larger one."""
    probe = Run(f"probe-{next(_numbers)}", scenario, "--phones", 20_000_000, *options)
    return probe.advised("Use --phones")
