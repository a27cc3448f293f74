// What each event in the channel cost, and each group's share during it.
"use strict";

const EVENTS_ACROSS = 5;

/** @param {RunReport} report @param {ChannelEvent} event */
function eventName(report, event) {
  return `Event ${report.channel_events.indexOf(event) + 1}`;
}

/**
 * Without those that lie after its end.
 * @param {RunReport} report
 */
function runEvents(report) {
  return report.channel_events.filter(({ segments }) => segments > 0);
}

/**
 * Those that struck any of the groups while they were present.
 * @param {RunReport} report @param {GroupResult[]} groups
 */
function eventsOn(report, groups) {
  const names = new Set(groups.map(({ name }) => name));
  return report.channel_events.filter((event) =>
    event.groups.some(({ name, struck, present }) => struck && present > 0 && names.has(name)));
}

/** @param {ChannelEvent} event */
function struckGroups({ groups }) {
  const struck = groups.filter((group) => group.struck).map(({ name }) => named(name));
  return struck.length === groups.length ? ["every group"] : listed(struck, MOST_NAMED);
}

/** @param {RunReport} report @param {ChannelEvent} event */
function eventCost(report, event) {
  const { phones_missed: phones, missed, usual_missed: usual, missed_segments: when } = event;
  if (!event.groups.some(({ struck }, at) => struck && hasTarget(report.groups[at]))) {
    return "Those phones had no target.";
  }
  const judged = withinCoverage(report);
  if (missed === 0) return `No phone${judged} missed the target over the air.`;
  return element("span",
    element("strong", `${counted(phones, "phone")}${judged} in ${segmentsText(when)}`),
    ` missed the target, in ${counted(missed, "outcome")}.`,
    usual === null ? "" : ` Without it, about ${commas(usual)} would have been missed.`);
}

/** @param {RunReport} report @param {ChannelEvent} event */
function eventStory(report, event) {
  if (event.segments === 0) return "It lies after the run's end, so it was not tried.";
  if (!event.groups.some(({ struck, present }) => struck && present > 0)) {
    return report.live ? "Not known yet: no results of that time are in."
      : "Not known: no phone that it would strike is known to have been present.";
  }
  const harms = [
    ...(event.worst_loss > 0 || event.corrupt === 0
      ? [`up to ${figure(100 * event.worst_loss)}% more loss`] : []),
    ...(event.corrupt > 0 ? [`${figure(100 * event.corrupt)}% of the packets corrupted`] : []),
  ];
  return element("span", "It struck ", ...struckGroups(event), ` with ${harms.join(" and ")}. `,
    eventCost(report, event));
}

/** @param {RunReport} report @param {ChannelEvent[]} events */
function eventShares(report, events) {
  return table(
    ["Group", "Whole run", "Outside its events", ...events.map((one) => eventName(report, one))],
    report.groups.map((group, index) => [
      named(group.name),
      shareCell(report, group),
      shareCell(report, group.outside_events ?? group),
      ...events.map(({ groups: { [index]: during } }) => (during.struck
        ? shareCell(report, during)
        : element("span.quiet", `(${percent(during.share)})`))),
    ]));
}

/** @param {RunReport} report */
function eventsCard(report) {
  const events = report.channel_events;
  if (events.length === 0) return "";
  const section = card("What each event cost",
    ["An ", term("event"), " adds loss for a while, and the planner is ",
      events.some((event) => event.planned) ? "told only of a planned one." : "not told of it."],
    table(["Event", "Cost"], events.map((event) => [
      element("span.fault", eventName(report, event), " ",
        element("span.quiet", span(event), event.planned ? ", planned" : "")),
      eventStory(report, event),
    ]), 2),
    element("h3", "Each group's share on target"),
    element("p.quiet", "In brackets: the event did not strike that group."),
    ...d3.range(0, events.length, EVENTS_ACROSS).map((first) =>
      eventShares(report, events.slice(first, first + EVENTS_ACROSS))));
  section.id = "events";
  return section;
}
