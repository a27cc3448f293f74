"""One `run` of a match, with no step by hand, and all that must hold after it."""

import concurrent.futures
import itertools
import json
import math
import re
import subprocess
import time
from pathlib import Path
from typing import Any

from promises.faults import Fault, Kind, index_of, write_faults
from promises.history import now
from promises.judge.export import export
from promises.judge.findings import Findings, Rule
from promises.judge.stand_in_rules import STOOD_IN
from promises.judge.verdict_rules import Tally
from promises.lab.witness import Witness
from promises.match.machines import Machines
from promises.match.recount import UNTOUCHED, Recount
from promises.match.sizes import Match
from promises.run_directory import RunDirectory

# From the last deadline until `run` has ended.
VERDICT_WITHIN_S = 15
START_LIMIT_S = 120


def play(match: Match, failing_feed: bool, program: Path, home: Path) -> Findings:
    """Leaves the run, every node's log, faults.csv in run time and findings.json in `home`."""
    home.mkdir(parents=True)
    findings = _Play(match, failing_feed, program, home).hold()
    (home / "findings.json").write_text(json.dumps(findings.as_json(), indent=1))
    return findings


class _Play:
    def __init__(self, match: Match, failing_feed: bool, program: Path, home: Path) -> None:
        self._match = match
        self._program = program
        self._home = home
        self._faults = match.faults(failing_feed)
        self._right_verdict = "broken" if failing_feed else "kept"
        self._machines = Machines(program, home, match, self._faults)
        self._findings = Findings()
        self._settings = list(match.settings)

    def hold(self) -> Findings:
        for name in self._machines.names:
            if name not in self._match.dead_hosts:
                self._machines.start(name)
        if disagreement := self._await_nodes():
            raise RuntimeError(disagreement)
        phones = self._match.phones or int(self._match.load * self._phones_that_fit())
        self._findings.figures["phones"] = phones
        if factor := self._match.budget_factor:
            budget = math.ceil(factor * self._smallest_budget(phones))
            self._findings.figures["slots of budget"] = budget
            self._settings.append(f"budget={budget}")
        witness = Witness()
        try:
            zero, faults, verdict = self._run(phones)
            ended_s = now() - zero
        finally:
            stalls = witness.stop()
        delays = (f"{d.core},{d.due - zero:.3f},{d.woke - zero:.3f}\n" for d in witness.delays)
        (self._home / "delays.csv").write_text("core,start,end\n" + "".join(delays))
        faults = [fault.shifted(-zero) for fault in faults + stalls]
        write_faults(self._home / "faults.csv", faults)
        if disagreement := self._await_nodes():
            self._findings.violate(Rule.RECOVERY, disagreement)
        self._machines.switch_off()
        subprocess.run(self._command("simulate", phones), capture_output=True)
        self._check_hosts(verdict)
        self._check_delay(ended_s, [stall.shifted(-zero) for stall in stalls])
        self._recount(verdict, faults)
        return self._findings

    def _command(self, name: str, phones: int) -> list[str]:
        match = self._match
        words = [self._program, name, match.scenario, "--json"]
        words += [f"--segments={match.segments}", f"--phones={phones}"]
        words += [f"--set={setting}" for setting in self._settings]
        if name != "plan":
            words.append(f"--out={self._home / name}")
        if name == "run":
            words.append(f"--cluster={self._machines.cluster}")
            words.append(f"--receivers-per-host={match.receivers_per_host}")
            words.append(f"--stand-ins={'always' if match.stand_ins else 'never'}")
        return list(map(str, words))

    def _await_nodes(self) -> str | None:
        """Until `status` calls just those ready that run, at their addresses. Else says why not."""
        command = [str(self._program), "status", str(self._machines.cluster), "--json"]
        limit = now() + START_LIMIT_S
        while True:
            nodes = json.loads(subprocess.run(command, capture_output=True).stdout)["nodes"]
            ready = {node["name"]: node["address"] for node in nodes if node["ready"]}
            if not (wrong := ready.items() ^ self._machines.addresses().items()):
                return None
            if now() > limit:
                return f"`status` and the lab disagree on {sorted(wrong)}"
            time.sleep(0.2)

    def _smallest_budget(self, phones: int) -> int:
        plan = subprocess.run(self._command("plan", phones), stdout=subprocess.PIPE)
        return int(json.loads(plan.stdout)["min_budget"])

    def _phones_that_fit(self) -> int:
        refusal = subprocess.run(self._command("run", 20_000_000), capture_output=True, text=True)
        if not (offer := re.search(r"Use --phones (\d+)", refusal.stderr)):
            raise RuntimeError(f"`run` named no crowd that fits: {refusal.stderr}")
        return int(offer[1])

    def _run(self, phones: int) -> tuple[float, list[Fault], Any]:
        """When it went on air, the faults as they struck, and the verdict."""
        log, printed = self._home / "run.log", self._home / "verdict.json"
        with log.open("w") as errors, printed.open("w") as output:
            run = subprocess.Popen(self._command("run", phones), stdout=output, stderr=errors)
        while "On air.\n" not in log.read_text():
            if run.poll() is not None:
                raise RuntimeError(f"nothing went on air: {log.read_text()}")
            time.sleep(0.01)
        zero = now()
        blows = [
            [fault.shifted(zero) for fault in rows]
            for _, rows in itertools.groupby(self._faults, lambda fault: fault.span)
        ]
        with concurrent.futures.ThreadPoolExecutor(len(blows)) as threads:
            struck = threads.map(self._machines.strike, blows)
        if run.wait() not in (0, 1):
            raise RuntimeError(f"the operator failed: {log.read_text()}")
        # A blow that failed raises only here, so the run still gets its verdict.
        return zero, list(itertools.chain(*struck)), json.loads(printed.read_text())

    def _check_hosts(self, verdict: Any) -> None:
        lost = [f.node for f in self._faults if f.role == "host" and f.kind is not Kind.CUT]
        for key, hosts in (("hosts_left_out", self._match.dead_hosts), ("hosts_gone", lost)):
            if verdict[key] != sorted(hosts, key=index_of):
                self._findings.violate(Rule.VERDICT, f"{key} has {verdict[key]}")
        for kind in ("gone", "cut_off"):
            count = verdict["absences"].get(kind, 0)
            self._findings.figures[f"outcomes absent: {kind}"] = count
            if not count and not self._match.stand_ins:
                self._findings.violate(Rule.EVIDENCE, f"no phone was {kind}")
        if self._match.stand_ins:
            self._findings.figures[STOOD_IN] = verdict["stood_in"]
            struck = {fault.node for fault in self._faults if fault.role == "host"}
            if unhelped := struck - {pair["for"] for pair in verdict["stand_ins"]}:
                self._findings.violate(Rule.EVIDENCE, f"nobody stood in for {sorted(unhelped)}")
            if verdict["needs_excuses"]:
                self._findings.violate(Rule.VERDICT, "it needs an excuse, in spite of stand-ins")
        self._findings.figures["outcomes in doubt"] = verdict["causes"].get("in_doubt", 0)
        for log in self._home.glob("nodes/*/log"):
            if "and starts again" in log.read_text():
                self._findings.violate(Rule.RECOVERY, f"{log.parent.name} ended by itself")

    def _check_delay(self, ended_s: float, stalls: list[Fault]) -> None:
        """Run time goes on during a stall, so one before the last deadline excuses nothing."""
        settings = RunDirectory(self._home / "run").settings
        due_s = settings.segments * settings.segment_s + settings.deadline_s
        delay_s = ended_s - due_s - sum(s.end - s.start for s in stalls if s.end > due_s)
        self._findings.figures["ms from the last deadline to the verdict"] = round(1000 * delay_s)
        if delay_s > VERDICT_WITHIN_S:
            self._findings.violate(Rule.VERDICT, f"it came {delay_s:.1f} s after the last deadline")

    def _recount(self, verdict: Any, faults: list[Fault]) -> None:
        run, findings = RunDirectory(self._home / "run"), self._findings
        recount, tally = Recount(run.settings, faults, findings), Tally(run.settings)
        exports = (export(self._program, self._home / n, run.settings) for n in ("run", "simulate"))
        for segment, (exported, simulated) in enumerate(zip(*exports, strict=True)):
            batches = run.batches(segment) + run.previews(segment)
            recount.add(segment, batches, exported, simulated)
            tally.add(exported, simulated, exported.rows > 0, run.has_plan(segment))
        tally.check_verdict(verdict, findings)
        if findings.figures[UNTOUCHED] < findings.figures["outcomes scheduled"] / 4:
            findings.violate(Rule.EVIDENCE, "stalls of the machine spoilt most outcomes")
        for whose, found in (("`run`", verdict["verdict"]), ("the recount", recount.verdict())):
            if found != self._right_verdict:
                findings.violate(Rule.VERDICT, f"{whose} says {found}, not {self._right_verdict}")
