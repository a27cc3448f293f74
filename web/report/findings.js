// Which causes a run that was not kept is charged to.
"use strict";

/** @typedef {{who: Content[], why: Content[], fix?: Content[], title?: string}} Finding */

/** @param {{miss_causes: Record<string, number>}[]} groups @param {...string} causes */
function missesBy(groups, ...causes) {
  return d3.sum(groups.flatMap((group) => causes.map((cause) => group.miss_causes[cause] ?? 0)));
}

/**
 * The planner's prediction for the segments in which the group's target was sent.
 * @param {RunReport} report @param {GroupResult} group
 */
function predictedWhenSent(report, { predicted, shed }) {
  const sent = 1 - shed.segments / report.segments_judged;
  return predicted !== null && sent > 0 ? Math.min(predicted / sent, 1) : 1;
}

/**
 * How many of a group's misses each diagnosis accounts for.
 * @param {RunReport} report @param {GroupResult} group
 * @returns {[Diagnosis, number][]}
 */
function blameFor(report, group) {
  // Where the target was shed, a perfect signal would have missed it too.
  const radio = missesBy([group], "loss", "rank") + group.corrupted - group.shed.also_lost;
  const unsent = missesBy([group], "not_sent") + group.shed.also_lost;
  const machines = group.present - group.reached - radio - unsent;
  // An event is blamed only for what it added to the misses of an ordinary day.
  const { present, reached } = group.outside_events ?? group;
  const measured = present > 0 ? Math.max(present - reached - machines - unsent, 0) / present : 0;
  const usual = Math.max(measured, 1 - predictedWhenSent(report, group)) * group.present;
  const added = eventsOn(report, [group]).length > 0 ? Math.max(radio - usual, 0) : 0;
  const isHopeless = (group.present - unsent) / group.present < report.promise;
  /** @type {[Diagnosis, number][]} */
  const blames = [[isHopeless ? shedTooOften : shedTookTheMargin, unsent],
    [tooMuchLoss, radio - added], [struckByEvents, added]];
  for (const [cause, diagnose] of MACHINE_DIAGNOSES) {
    blames.push([diagnose, missesBy([group], cause) - (cause === "failed" ? group.corrupted : 0)]);
  }
  return blames;
}

/**
 * So few that the cause and the fix stay on the first screen.
 * @param {GroupResult[]} groups
 */
function shortGroupLines(groups) {
  const most = groups.slice(0, MOST_NAMED).some(({ name }) => name.length > 40) ? 1 : MOST_NAMED;
  const lines = groups.slice(0, most).map(({ name, share }) =>
    element("div", element("strong.bad", percent(share)), " for ", named(name)));
  if (groups.length > most) lines.push(element("div", `and ${groups.length - most} more, below`));
  return lines;
}

/**
 * A group is listed under its largest cause, and any other that alone would break the promise.
 * So is shedding, if the group would have kept its promise without.
 * @param {RunReport} report
 * @returns {Finding[]}
 */
function findingsOf(report) {
  // Misses in doubt are never what broke a promise.
  const weight = (/** @type {[Diagnosis, number]} */ [diagnose, misses]) =>
    (diagnose === MACHINE_DIAGNOSES.get("in_doubt") ? 0 : misses);
  const short = groupsByShare(report).filter((group) => isSurelyShort(report, group));
  const blames = short.flatMap((group) =>
    blameFor(report, group).sort((one, other) => weight(other) - weight(one))
      .filter(([diagnose, misses], rank) => {
        const allowed = (1 - report.promise) * group.present;
        const rest = group.present - group.reached - misses;
        return rank === 0 || misses > allowed || diagnose === shedTooOften ||
          (diagnose === shedTookTheMargin && rest <= allowed);
      })
      .map(([diagnose]) => ({ diagnose, group })));
  const shortfalls = [...d3.group(blames, ({ diagnose }) => diagnose)].map(([diagnose, blamed]) => {
    const groups = blamed.map(({ group }) => group);
    return { who: shortGroupLines(groups), ...diagnose(report, groups) };
  });
  shortfalls.filter(({ fix }) => !fix).forEach((finding, index) => {
    finding.fix = index === 0 ? plannedFix(report) : ["The advice above allows for this too."];
  });

  const byKind = d3.group([...report.reasons.entries()], ([index]) => report.reason_kinds[index]);
  const others = [...byKind].filter(([kind]) => kind !== "short_group").map(([kind, reasons]) =>
    ({ who: [reasons.map(([, text]) => text).join(" ")], ...otherReasons()[kind] }));
  return [...others, ...shortfalls];
}

/** @param {Finding} finding */
function findingBlock({ who, why, fix = [], title = "Who fell short" }) {
  return element("dl.finding", ...Object.entries({ [title]: who, Why: why,
    "What would fix it": fix }).map(([name, contents]) =>
    element("div", element("dt", name), element("dd", ...contents))));
}
