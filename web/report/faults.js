// What each fault of a machine cost.
"use strict";

/** @type {Record<string, string>} */
const FAULT_VERBS = { kill: "killed", restart: "restarted", pause: "paused", cut: "cut off" };

/** @param {Fault} fault */
function faultName({ node, what }) {
  return `${node} ${FAULT_VERBS[what] ?? what}`;
}

/**
 * Such as "at 12 s for 5 s".
 * @param {{at_s: number, for_s: number}} incident
 */
function span({ at_s, for_s }) {
  return `at ${duration(at_s)}${for_s > 0 ? ` for ${duration(for_s)}` : ""}`;
}

/**
 * Such as "segments 4–9 and 12".
 * @param {SegmentRanges} ranges
 */
function segmentsText(ranges) {
  const runs = ranges.map(([begin, end]) =>
    (end - begin > 1 ? `${begin}–${end - 1}` : `${begin}`));
  const several = d3.sum(ranges.map(([begin, end]) => end - begin)) > 1;
  return `${several ? "segments" : "segment"} ${listed(runs, MOST_NAMED).join("")}`;
}

/** @param {Cost} cost @returns {Content[]} */
function costSentences(cost) {
  const hosts = listed(cost.hosts, MOST_NAMED).join("");
  const causes = Object.keys(cost.causes).map((cause) => causeLabel(cause).toLowerCase());
  const groups = cost.groups.map(({ name, missed }) =>
    element("span", `${commas(missed)} in `, named(name)));
  return [
    element("strong", `${counted(cost.phones, "phone")} in ${segmentsText(cost.segments)}`),
    `, on ${hosts}.`,
    cost.absent > 0 ? ` ${counted(cost.absent, "outcome")} absent, and not judged.` : "",
    cost.degraded > 0
      ? ` ${counted(cost.degraded, "outcome")} cut short: ${causes.join("; ")}.` : "",
    cost.unreported > 0 ? ` ${counted(cost.unreported, "outcome")} never reported.` : "",
    ...(cost.missed > 0
      ? [" ", element("span.bad", "Missed targets:"), " ", ...listed(groups, MOST_NAMED), "."]
      : []),
  ];
}

/** @param {RunReport} report @param {Cost | null} cost */
function costCell(report, cost) {
  if (!cost) return element("span.quiet", report.live ? "Nothing so far." : "Nothing.");
  const partners = listed(cost.shared_with.map((at) => faultName(report.events[at])), MOST_NAMED);
  return element("span", partners.length > 0 ? `Together with ${partners.join("")}: ` : "",
    ...costSentences(cost));
}

/**
 * Those that cost something come first.
 * @param {RunReport} report
 */
function faultsCard(report) {
  const faults = report.events;
  // While a run lasts, reports that are only on their way would show here.
  const unexplained = report.live ? null : report.unexplained_cost;
  if (report.simulated || (faults.length === 0 && !unexplained)) return "";
  const rows = [...faults]
    .sort((one, other) => Number(!one.cost) - Number(!other.cost) || one.at_s - other.at_s)
    .map((fault) => [
      element("span.fault", faultName(fault), " ", element("span.quiet", span(fault))),
      costCell(report, fault.cost),
    ]);
  if (unexplained) {
    rows.unshift([element("span.fault", "No known fault"), costCell(report, unexplained)]);
  }
  const section = card("What each fault cost",
    ["A ", term("fault"), " strikes a machine of the rehearsal. Ordinary losses over the air are " +
      "not charged to it. It can cost an earlier segment whose ", term("deadline"),
    " was still to come."],
    table(["Fault", "Cost"], rows, 2));
  section.id = "faults";
  return section;
}
