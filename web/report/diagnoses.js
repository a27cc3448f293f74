// What is said of each cause of a broken promise: why, and what would fix it.
"use strict";

/**
 * The causes over the air have no fix of their own: one plan must answer them all.
 * @typedef {(report: RunReport, groups: GroupResult[]) => Omit<Finding, "who">} Diagnosis
 */

/** @param {RunReport} report @param {GroupResult[]} groups @returns {Content[]} */
function notSentSentence(report, groups) {
  const most = d3.max(groups.map(({ shed }) => shed.segments)) ?? 0;
  const when = most >= report.segments_judged ? []
    : [", in ", groups.length > 1 ? "up to " : "", link("peaks", counted(most, "segment"))];
  return ["The ", term("plan"), " did not send the ", term(rung), " that they were promised",
    ...when, report.own_packets ? "." : `, because ${counted(report.budget, "slot")} are too few.`];
}

/** @type {Diagnosis} */
function shedTooOften(report, groups) {
  return { why: [...notSentSentence(report, groups), " No signal would have been good enough."] };
}

/** @type {Diagnosis} */
function shedTookTheMargin(report, groups) {
  return { why: [...notSentSentence(report, groups),
    " The promise allows for that alone, but not for their other misses on top."] };
}

/** @param {GroupResult[]} groups */
function corruptionSentence(groups) {
  const misses = d3.sum(groups.map(({ corrupted }) => corrupted));
  return misses === 0 ? "" : ` Corrupted packets spoiled ${counted(misses, "decode")}.`;
}

/** @param {GroupResult[]} groups */
function airTrouble(groups) {
  return groups.some(({ corrupted }) => corrupted > 0) ? "lost, or got corrupted," : "lost";
}

/** @type {Diagnosis} */
function tooMuchLoss(report, groups) {
  const lowest = d3.min(groups.map((group) => predictedWhenSent(report, group))) ?? 1;
  const isShed = groups.some(({ shed }) => shed.segments > 0);
  const expected = percent(lowest) + (isShed ? " where their target was sent" : "");
  if (lowest >= report.promise) {
    return { why: [`They ${airTrouble(groups)} too many packets over the air, although the ` +
      `planner expected ${expected}. `, isShed ? "Shed segments leave less room for bad luck."
      : "A short run can fall short by bad luck.", corruptionSentence(groups)] };
  }
  return {
    why: report.misinformed
      ? [`They ${airTrouble(groups)} more packets, or in longer `, term("fade", "fades"),
        ", than the planner was told.", corruptionSentence(groups)]
      : [`They ${airTrouble(groups)} more packets over the air than the `, term("plan"),
        ` had room to repair. The planner expected as little as ${expected}.`,
        corruptionSentence(groups)],
  };
}

/** @type {Diagnosis} */
function struckByEvents(report, groups) {
  const events = eventsOn(report, groups).sort((one, other) => other.missed - one.missed);
  const outside = d3.min(groups.flatMap((group) => group.outside_events?.share ?? []));
  return {
    why: ["Extra ", term("loss"), events.some(({ corrupt }) => corrupt > 0) ? " or corruption" : "",
      events.some(({ planned }) => planned) ? " that the plan could not repair: "
        : " that the planner was not told of: ",
      ...listed(events.map((event) => link("events", `${eventName(report, event).toLowerCase()} ` +
        `(${span(event)})`)), MOST_NAMED),
      outside === undefined ? "." : `. At other times they reached ${percent(outside)}` +
        `${groups.length > 1 && outside < 1 ? " or more" : ""}.`,
      corruptionSentence(groups)],
  };
}

/** @type {Record<string, [why: string, fix: string]>} */
const MACHINE_TROUBLES = {
  off_air: ["No tower was sending",
    "Keep one tower running, and the stores within reach. More budget would not help."],
  feed: ["The rehearsal's own network did not bring the packets in time",
    "Check the links between the machines. More budget would not help."],
  missed: ["The machines that play the phones were too slow for the deadline",
    "Use more machines or fewer phones, or a longer deadline_ms."],
  failed: ["Decodes failed their check, or the processes that play the phones did",
    "Look at the hosts' logs and memory."],
  in_doubt: ["They missed, and nothing can tell whether they were absent",
    "Fetch the reports again if a tower or a collector was out of reach, or rehearse again."],
  written_off: ["Their results never arrived, and were written off",
    "Fetch the reports if the hosts come back, or rehearse again."],
};

/**
 * With the faults that cost these groups misses of this cause, and no others.
 * @param {string} cause @param {RunReport} report @param {GroupResult[]} groups
 */
function machinesFailed(cause, report, groups) {
  const [why, fix] = MACHINE_TROUBLES[cause];
  const blamed = new Set(groups.map(({ name }) => name));
  const harm = (/** @type {Cost | null} */ cost) =>
    missesBy((cost?.groups ?? []).filter(({ name }) => blamed.has(name)), cause);
  const faults = report.events.filter(({ cost }) => harm(cost) > 0)
    .sort((one, other) => harm(other.cost) - harm(one.cost) || one.node.localeCompare(other.node));
  const names = faults.map((fault) =>
    link("faults", `${faultName(fault)} at ${duration(fault.at_s)}`));
  const rest = harm(report.unexplained_cost);
  return {
    why: [why, ...(faults.length > 0 ? [": ", ...listed(names, MOST_NAMED)] : []), ".",
      faults.length > 0 && rest > 0 ? ` No fault accounts for ${commas(rest)} of the misses.` : ""],
    fix: [fix],
  };
}

/** @type {Map<string, Diagnosis>} */
const MACHINE_DIAGNOSES = new Map(Object.keys(MACHINE_TROUBLES).map((cause) =>
  [cause, (report, groups) => machinesFailed(cause, report, groups)]));

function fetchCommand() {
  return commandOnRun("report", "--cluster CLUSTER");
}

/** @type {() => Record<string, Omit<Finding, "who">>} */
const otherReasons = () => ({
  two_plans: { why: ["Towers must agree on one plan for each segment, and did not."],
    fix: ["No setting mends this. Keep the run's directory, and report it as a bug."] },
  conflict: { why: ["Two copies of the same results differ."],
    fix: ["Check the collectors' disks. If they are sound, report it as a bug."] },
  slow_resume: { why: ["A process that plays phones was too slow to start again."],
    fix: ["Use more machines or fewer phones."] },
  unreported: { title: "What is missing",
    why: ["The run was cut short, or a machine could not deliver its results."],
    fix: ["Run it again. On a cluster, ", fetchCommand(),
      " fetches late results."] },
  in_doubt: { why: ["These misses count only if the phones were present, and nothing can tell."],
    fix: ["Rehearse again. On a cluster, ", fetchCommand(),
      " fetches late records."] },
  no_stored_plan: { why: ["The run's directory lacks plans, so nothing shows that each had one."],
    fix: ["On a cluster, ", fetchCommand(), " fetches them."] },
  lifted_fault: { why: ["The run was spared part of a fault, which might have broken it."],
    fix: ["Rehearse again, and leave ", code("layercast run"), " running."] },
  short_replay: {
    why: ["The phones that were absent would have missed too often, so only their absence keeps " +
      "the promise."],
    fix: ["Run ", code("layercast simulate"), " for the whole crowd, and follow its advice."] },
  never_present: {
    why: ["Its hosts were away for the whole run, or none of its phones is within its coverage."],
    fix: ["Rehearse again with those hosts running, or with more phones."] },
});
