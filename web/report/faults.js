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
 * Such as "segments 4–9 and 12", or "286 segments between 4 and 900" if they are too scattered.
 * @param {SegmentRanges} ranges
 */
function segmentsText(ranges) {
  const runs = ranges.map(([begin, end]) =>
    (end - begin > 1 ? `${begin}–${end - 1}` : `${begin}`));
  const count = d3.sum(ranges.map(([begin, end]) => end - begin));
  return runs.length > MOST_NAMED
    ? `${counted(count, "segment")} between ${ranges[0][0]} and ${ranges[ranges.length - 1][1] - 1}`
    : `${count > 1 ? "segments" : "segment"} ${listed(runs).join("")}`;
}

/** @param {RunReport} report @param {Cost} cost @returns {Content[]} */
function costSentences(report, cost) {
  const hosts = listed(cost.hosts, MOST_NAMED).join("");
  const causes = Object.keys(cost.causes).map((cause) => causeLabel(cause).toLowerCase());
  const groups = cost.groups.map(({ name, missed }) =>
    element("span", `${commas(missed)} in `, named(name)));
  const unnamed = groups.length > MOST_NAMED ? cost.groups.slice(MOST_NAMED - 1) : [];
  const groupsText = listed(unnamed.length === 0 ? groups : [...groups.slice(0, MOST_NAMED - 1),
    `${commas(d3.sum(unnamed.map(({ missed }) => missed)))} in ${unnamed.length} other groups`]);
  return [
    element("strong", `${counted(cost.phones, "phone")} in ${segmentsText(cost.segments)}`),
    `, on ${hosts}.`,
    cost.absent > 0 ? ` ${counted(cost.absent, "outcome")} absent, and not judged.` : "",
    cost.degraded > 0
      ? ` ${counted(cost.degraded, "outcome")} cut short: ${causes.join("; ")}.` : "",
    cost.unreported > 0 ? ` ${counted(cost.unreported, "outcome")} ` +
      `${report.live ? "not reported yet" : "never reported"}.` : "",
    ...(cost.missed > 0
      ? [" ", element("span.bad", `Missed targets${withinCoverage(report)}:`), " ",
        ...groupsText, "."]
      : []),
  ];
}

/**
 * While a run lasts, the results of a fault's time may have yet to come.
 * @param {RunReport} report @param {Fault} fault
 */
function noCost(report, fault) {
  if (!report.live) {
    return fault.results_missing ? "Not known: results of that time are missing." : "Nothing.";
  }
  const host = report.silent_hosts?.find(({ name }) => name === fault.node);
  if (host && fault.at_s >= secondsAt(report, host.since_segment)) {
    return "Not known yet: its phones are not reporting.";
  }
  return fault.at_s < secondsAt(report, report.segments_judged)
    ? "Nothing so far." : "Not known yet: no results of that time are in.";
}

/** @param {RunReport} report @param {Cost} cost */
function costCell(report, cost) {
  const names = cost.shared_with.map((at) => faultName(report.events[at]));
  const partners = cost.shared_with_more
    ? `over ${names.length} other faults` : listed(names, MOST_NAMED).join("");
  return element("span", partners ? `Together with ${partners}: ` : "",
    ...costSentences(report, cost));
}

/** @param {RunReport} report @param {Fault} fault */
function faultCell(report, fault) {
  if (!fault.cost) return element("span.quiet", noCost(report, fault));
  const cell = costCell(report, fault.cost);
  if (!report.live && fault.results_missing && fault.cost.unreported === 0) {
    cell.append(" Perhaps more, as results are missing.");
  }
  return cell;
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
      faultCell(report, fault),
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
