"""Applies every rule to one run."""

import functools
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from promises.faults import Fault, Span, index_of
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
    Withheld,
)
from promises.judge.allowances import Allowances
from promises.judge.export import Cause, export
from promises.judge.findings import Findings, Rule
from promises.judge.layer_rules import LayerSample
from promises.judge.links import Links
from promises.judge.outcome_rules import ONLY_STALLED, SegmentCheck
from promises.judge.plan_rules import check_plans, explain_outages, stalled_outages
from promises.judge.report_rules import Reports, check_reports
from promises.judge.stalls import Leaves
from promises.judge.stand_in_rules import StandInCheck
from promises.judge.time_rules import MarginCheck, check_releases
from promises.judge.timeline import Timeline
from promises.judge.verdict_rules import Tally
from promises.run_directory import RunDirectory

DEFAULT_SLACK_S = 0.05
STALLS = "stalls of the machine"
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
    findings.stalls = timeline.stalls
    findings.figures[STALLS] = len(timeline.stalls)
    addresses = {placed.node: placed.address for placed in case.history.of(Placed)}
    planned = {seen.segment for seen in (*case.history.of(Committed), *case.history.of(Aired))}
    unplanned = frozenset(range(case.run.settings.segments)) - planned
    outages = explain_outages(case.history, timeline, findings)
    budget = case.run.settings.budget
    sent_whole = {(h.node, h.segment) for h in case.history.of(Heard) if h.slots >= budget}

    @functools.cache
    def fed_hosts(segment: int) -> set[int]:
        return {batch.host for batch in case.run.batches(segment) if not batch.lacked_slots}

    @functools.cache
    def previewing(segment: int) -> set[int]:
        return {preview.host for preview in case.run.previews(segment)}

    def allow(times: Timeline, out: list[Span]) -> Allowances:
        links = Links(times, addresses)
        return Allowances(times, links, out, unplanned, sent_whole, fed_hosts, previewing)

    leaves = Leaves(timeline, allow, outages, stalled_outages(case.history, timeline))
    check_plans(case.history, timeline, findings)
    check_releases(case.history, timeline, findings)
    _check_nodes(case.history, timeline, findings)
    acknowledged = check_reports(case.history, timeline, findings)
    stand_ins = StandInCheck(timeline, Links(timeline, addresses).unfed, findings)
    _check_outcomes(case, timeline, leaves, acknowledged, stand_ins, findings)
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
    leaves: Leaves,
    acknowledged: Reports,
    stand_ins: StandInCheck,
    findings: Findings,
) -> None:
    settings = case.run.settings
    tally, unstalled, sample = Tally(settings), Tally(settings), LayerSample(case.run)
    shapes = {plan.segment: plan.shape for plan in case.history.of(Committed)}
    exports = [
        export(case.program, each.path, each.settings) for each in (case.run, *case.simulations)
    ]
    margins = MarginCheck(case.history, timeline, findings)
    withheld = {(seen.segment, index_of(seen.node)) for seen in case.history.of(Withheld)}
    was_off_air = False
    for segment, (outcomes, *simulated) in enumerate(zip(*exports, strict=True)):
        reference = simulated[_proposer(case, segment, shapes.get(segment), findings)]
        leave = leaves.of(segment)
        check = SegmentCheck(segment, outcomes, reference, timeline, leave, findings)
        check.check_outcomes()
        batches = case.run.batches(segment)
        check.check_batches(batches, acknowledged, case.run.previews(segment))
        check.check_supply(batches, withheld)
        stand_ins.add(segment, outcomes, check.unchanged, leave, batches)
        margins.add(segment, outcomes, reference)
        if was_off_air and check.unchanged.all():
            findings.figures[RETURNS] += 1
        was_off_air = bool((outcomes.cause == Cause.OFF_AIR).all())
        tally.add(outcomes, reference, check.promised, case.run.has_plan(segment))
        stalled = check.changed_in_a_stall
        unstalled.add(outcomes.replaced(stalled, reference), reference, check.promised)
        # A stall can spare a phone a corrupt packet, but then its bytes must show that.
        sample.take_all(segment, outcomes, stalled & (outcomes.layer > reference.layer))
        sample.draw(segment, outcomes, check.unchanged, batches)
    margins.check()
    sample.check(case.program, case.history, findings)
    tally.check_share(findings)
    weigh_stalls(unstalled, findings)
    command = [str(case.program), "report", str(case.run.path), "--json"]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    tally.check_verdict(report, findings)
    stand_ins.check_verdict(report)


def weigh_stalls(unstalled: Tally, findings: Findings) -> None:
    """`unstalled` has the simulated outcome for each that changed in a stall."""
    if findings.figures[ONLY_STALLED] or findings.stalled:
        findings.verdicts_but_for_stalls = unstalled.right_verdicts()
    if 2 * findings.figures[ONLY_STALLED] > findings.figures["outcomes scheduled"]:
        findings.violate(Rule.EVIDENCE, "stalls of the machine spoilt most outcomes")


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
