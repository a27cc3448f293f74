"""Applies every rule to one run."""

import functools
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from promises.faults import Fault
from promises.history import (
    Acknowledged,
    Admitted,
    Aired,
    Committed,
    Died,
    Heard,
    History,
    Placed,
    Started,
)
from promises.judge.allowances import Allowances
from promises.judge.export import Cause, export
from promises.judge.findings import Findings, Rule
from promises.judge.layer_rules import LayerSample
from promises.judge.links import Links
from promises.judge.outcome_rules import SegmentCheck
from promises.judge.plan_rules import check_plans, explain_outages
from promises.judge.report_rules import Reports, check_reports
from promises.judge.timeline import Timeline
from promises.judge.verdict_rules import Tally
from promises.run_directory import RunDirectory

DEFAULT_SLACK_S = 0.05
RETURNS = "whole segments that followed one off air"


@dataclass(frozen=True)
class Case:
    program: Path
    run: RunDirectory
    # One for each way in which a tower proposed plans.
    simulations: list[RunDirectory]
    history: History
    faults: list[Fault]
    slack_s: float = DEFAULT_SLACK_S


def judge(case: Case) -> Findings:
    findings = Findings()
    findings.figures["faults"] = len(case.faults)
    for kind in (Started, Aired, Committed, Acknowledged):
        if not case.history.of(kind):
            findings.violate(Rule.EVIDENCE, f"the recorder saw nothing {kind.__name__.lower()}")
    if not case.history.of(Started):
        return findings
    timeline = Timeline.of(case.run.settings, case.history, case.faults, case.slack_s)
    links = Links(timeline, {placed.node: placed.address for placed in case.history.of(Placed)})
    planned = {seen.segment for seen in (*case.history.of(Committed), *case.history.of(Aired))}
    unplanned = frozenset(range(case.run.settings.segments)) - planned
    outages = explain_outages(case.history, timeline, findings)
    budget = case.run.settings.budget
    sent_whole = {(h.node, h.segment) for h in case.history.of(Heard) if h.slots >= budget}

    @functools.cache
    def fed_hosts(segment: int) -> set[int]:
        return {batch.host for batch in case.run.batches(segment) if not batch.lacked_slots}

    allowances = Allowances(timeline, links, outages, unplanned, sent_whole, fed_hosts)
    check_plans(case.history, timeline, findings)
    _check_nodes(case.history, timeline, findings)
    acknowledged = check_reports(case.history, timeline, findings)
    _check_outcomes(case, timeline, allowances, acknowledged, findings)
    return findings


def _check_nodes(history: History, timeline: Timeline, findings: Findings) -> None:
    for admitted in history.of(Admitted):
        findings.violate(Rule.STRANGERS, f"{admitted.node} let in {admitted.door}")
    for died in history.of(Died):
        where = timeline.describe(timeline.segment_at(died.at - timeline.start))
        findings.violate(Rule.RECOVERY, f"{died.node} ended with {died.status} in {where}")


def _check_outcomes(
    case: Case,
    timeline: Timeline,
    allowances: Allowances,
    acknowledged: Reports,
    findings: Findings,
) -> None:
    settings = case.run.settings
    tally, sample = Tally(settings), LayerSample(case.run)
    shapes = {plan.segment: plan.shape for plan in case.history.of(Committed)}
    exports = [export(case.program, each.path, settings) for each in (case.run, *case.simulations)]
    was_off_air = False
    for segment, (outcomes, *simulated) in enumerate(zip(*exports, strict=True)):
        reference = simulated[_proposer(case, segment, shapes.get(segment), findings)]
        check = SegmentCheck(segment, outcomes, reference, timeline, allowances, findings)
        check.check_outcomes()
        batches = case.run.batches(segment)
        check.check_batches(batches, acknowledged)
        if was_off_air and check.unchanged.all():
            findings.figures[RETURNS] += 1
        was_off_air = bool((outcomes.cause == Cause.OFF_AIR).all())
        tally.add(outcomes, reference, check.promised)
        sample.draw(segment, outcomes, check.unchanged, batches)
    sample.check(case.program, case.history, findings)
    tally.check_share(findings)
    command = [str(case.program), "report", str(case.run.path), "--json"]
    report = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    tally.check_verdict(json.loads(report), findings)


def _proposer(case: Case, segment: int, shape: int | None, findings: Findings) -> int:
    """Which simulation has the plan that was stored for the segment."""
    shapes = [simulation.plan(segment).shape for simulation in case.simulations]
    if len(set(shapes)) > 1:
        findings.figures["segments with differing proposals"] += 1
    if shape is None:
        return 0
    if shape not in shapes:
        findings.violate(Rule.ONE_PLAN, f"no simulation has the stored plan of segment {segment}")
        return 0
    findings.figures[f"plans as in simulation {shapes.index(shape) + 1}"] += 1
    return shapes.index(shape)
