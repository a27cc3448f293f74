// What is said of each cause of a broken promise: why, and what would fix it.
"use strict";

/** @typedef {(report: RunReport, groups: GroupResult[]) => Omit<Finding, "who">} Diagnosis */

/** @param {RunReport} report @returns {Content[]} */
function budgetAdvice({ min_budget: needed, budget, own_packets, short_spread }) {
  const others = [code("layercast plan"), " says what less would fit."];
  if (needed === undefined) return [];
  if (needed === null) {
    return ["No budget is enough: lower the bitrate, a target or the coverage. ", ...others];
  }
  const keys = listed([own_packets && "coding.packets", short_spread && "spread_ms"]
    .flatMap((key) => (key ? [code(key)] : [])));
  if (needed <= budget) return keys.length > 0 ? ["Leave ", ...keys, " to the planner."] : [];
  return ["Raise the ", term("budget"), ` from ${commas(budget)} to ${commas(needed)} slots`,
    ...(keys.length > 0 ? [", with ", ...keys, " left to the planner"] : []),
    ". Or send less video: ", ...others];
}

/** @type {Diagnosis} */
function layerNotSent(report) {
  return {
    why: ["The ", term("plan"), " did not send the ", term("layer"), " that they were promised" +
      (report.own_packets ? "." : `, because ${counted(report.budget, "slot")} are too few.`) +
      " No signal would have been good enough."],
    fix: budgetAdvice(report),
  };
}

/** @type {Diagnosis} */
function tooMuchLoss(report, groups) {
  const advice = budgetAdvice(report);
  const lowest = d3.min(groups.map(({ predicted }) => predicted ?? 1)) ?? 1;
  const expected = percent(lowest);
  if (report.misinformed && lowest < report.promise) {
    return {
      why: ["They lost more packets, or in longer ", term("fade", "fades"),
        ", than the planner was told."],
      fix: ["Plan for the real losses, without ", code("--freeze"), " or ",
        code("--assume-independent"), ". ", ...advice],
    };
  }
  if (advice.length > 0) {
    return {
      why: ["They lost more packets over the air than the ", term("plan"),
        ` had room to repair. The planner expected as little as ${expected}.`],
      fix: advice,
    };
  }
  return {
    why: [`They lost too many packets over the air, although the planner expected ${expected}. ` +
      "A short run can fall short by bad luck."],
    fix: ["Run more segments, or raise ", code("plan_for"), " for a wider margin."],
  };
}

/** @type {Diagnosis} */
function struckByEvents(report, groups) {
  const events = eventsOn(report, groups).sort((one, other) => other.missed - one.missed);
  const outside = d3.min(groups.flatMap((group) => group.outside_events?.share ?? []));
  const [first] = groups;
  const added = d3.max(eventsOn(report, [first]).map((event) => event.worst_loss)) ?? 0;
  const during = Math.ceil(100 * (1 - (1 - first.worst_loss) * (1 - added)) - 1e-9) / 100;
  return {
    why: ["Extra loss that the planner was not told of: ",
      ...listed(events.map((event) => link("events", `${eventName(report, event).toLowerCase()} ` +
        `(${span(event)})`)), MOST_NAMED),
      outside === undefined ? "." : `. At other times they reached ${percent(outside)}` +
        `${groups.length > 1 ? " or more" : ""}.`],
    fix: during < 1
      ? ["Plan for it: in place of the event, give ", named(first.name), " the ", term("loss"),
        ` that it meets then, up to ${exactPercent(during)}, and the event's fades if they are ` +
        "longer. ", code("layercast plan"), " gives the ", term("budget"), " for that."]
      : ["Almost nothing gets through during the event. Only a better signal would help."],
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
    "Unless the scenario corrupts packets on purpose, look at the hosts' logs and memory."],
  written_off: ["Their results never arrived, and were written off",
    "Fetch the reports if the hosts come back, or rehearse again."],
};

/** @type {Diagnosis} */
function machinesFailed(report, groups) {
  const [cause] = Object.keys(MACHINE_TROUBLES)
    .sort((one, other) => missesBy(groups, other) - missesBy(groups, one));
  const [why, fix] = MACHINE_TROUBLES[cause];
  const harm = (/** @type {Cost | null} */ cost) => d3.sum((cost?.groups ?? [])
    .filter(({ name }) => groups.some((group) => group.name === name)).map(({ missed }) => missed));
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

/** @type {Record<string, Omit<Finding, "who">>} */
const OTHER_REASONS = {
  two_plans: { why: ["Towers must agree on one plan for each segment, and did not."],
    fix: ["No setting mends this. Keep the run's directory, and report it as a bug."] },
  conflict: { why: ["Two copies of the same results differ."],
    fix: ["Check the collectors' disks. If they are sound, report it as a bug."] },
  slow_resume: { why: ["A process that plays phones was too slow to start again."],
    fix: ["Use more machines or fewer phones."] },
  unreported: { why: ["The run was cut short, or a machine could not deliver its results."],
    fix: ["Run it again. On a cluster, ", code("layercast report DIR --cluster CLUSTER"),
      " fetches late results."] },
  never_present: { why: ["The machines that play these phones were away for the whole run."],
    fix: ["Rehearse again with those hosts running."] },
};
