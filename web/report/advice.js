// The settings that the planner has worked out for all groups that lost too much over the air.
"use strict";

// A smaller fall of the mean bitrate may be the run's own chance.
const NOTICED_FALL = 0.02;

/** @param {RunReport} report */
function withinCarrier(report) {
  return report.carrier ? " within the carrier" : "";
}

/** @param {RunReport} report @param {Advice} advice @returns {Content[]} */
function leftOutSentence(report, { left_out: channels, settings }) {
  if (channels.length === 0) return [];
  const groups = new Set(channels.map(({ group }) => report.groups[group].name));
  const events = new Set(channels.flatMap((channel) => channel.events)
    .sort((one, other) => one - other));
  return [`No budget${withinCarrier(report)} is enough for `,
    ...listed([...groups].map(named), MOST_NAMED), " during ",
    ...listed([...events].map((at) => `event ${at + 1}`), MOST_NAMED),
    `${settings.length > 0 ? ", so this leaves that out" : ""}. It takes a better signal, ` +
    "or a deadline that outlasts the fades. "];
}

/**
 * What the phones got in this run, and would no longer get.
 * @param {RunReport} report @param {Advice} advice
 */
function sacrificeSentence(report, { mean_kbps: mean = Infinity, layers_sent: sent = Infinity }) {
  const dropped = d3.range(1, report.layers + 1).filter((layer) =>
    layer > sent && report.timeline.some((bucket) => bucket.layer_counts[layer] > 0));
  const calm = report.groups.map((group) => group.outside_events?.present
    ? group.outside_events : group);
  const had = report.groups.some((group) => group.outside_coverage) ? report.mean_kbps
    : d3.sum(report.groups.map(({ present }, at) => present * calm[at].mean_kbps)) /
      d3.sum(report.groups.map(({ present }) => present));
  if (dropped.length === 0 && mean >= (1 - NOTICED_FALL) * had) return "";
  return element("strong", "It gives up video: ",
    dropped.length === 0 ? "" : `${rung}${dropped.length > 1 ? "s" : ""} ` +
      `${listed(dropped.map(String)).join("")} would never be sent, and `,
    `the mean phone would get ${kbps(mean)}` +
      `${runEvents(report).length > 0 ? " outside events" : ""}, where it got ${kbps(had)}. `);
}

/** @param {RunReport} report @param {Advice} advice @returns {Content[]} */
function settingsSentences(report, advice) {
  const { budget, settings, through_events: throughEvents, left_out: leftOut } = advice;
  const flags = report.misinformed
    ? ["Leave out ", code("--freeze"), " and ", code("--assume-independent"), ". "] : [];
  if (settings.length === 0) return flags;
  return [
    ...flags,
    ...(budget !== null && budget > report.budget
      ? ["Raise the ", term("budget"), ` from ${commas(report.budget)} to ${commas(budget)} slots`]
      : ["Keep the ", term("budget"), ", and send the video another way"]),
    throughEvents ? ", with packets that are planned for the events. " : ". ",
    "Add this to the command:",
    element("pre", settings.map((setting) => `--set ${shellWord(setting)}`).join(" \\\n")),
    `The planner finds that every ${leftOut.length > 0 ? "other " : ""}group then keeps its ` +
      "promise over the air. ",
    sacrificeSentence(report, advice),
  ];
}

/** @param {Advice} advice @returns {Content[]} */
function plannedEventsSentences({ planned }) {
  if (!planned) return [];
  return [
    " If you know when the events come, tell the planner instead. They then cost bitrate only " +
      `while they last, and the mean phone gets ${kbps(planned.mean_kbps)} over the whole run, ` +
      `in ${counted(planned.budget, "slot")}` +
      `${planned.risk ? `, at a risk of up to ${Math.ceil(100 * planned.risk)}%` : ""}: `,
    code(planned.settings.map((setting) => `--set ${shellWord(setting)}`).join(" ")),
  ];
}

/** @param {RunReport} report @returns {Content[]} */
function plannedFix(report) {
  const { advice } = report;
  if (report.advice_to_come) return ["The planner is searching for settings that would hold."];
  if (advice === null) {
    return ["The search for settings that would hold had not ended when this page was written. ",
      commandOnRun("advise"), " takes as long as it needs."];
  }
  if (!advice || advice.budget === null) {
    return [`The planner finds no budget${withinCarrier(report)} that is enough: lower the ` +
      "bitrate, a target or the coverage, or make the deadline longer."];
  }
  const fix = [...settingsSentences(report, advice), ...leftOutSentence(report, advice)];
  return [
    ...(fix.length > 0 ? fix : ["The plan needs no change. Run more segments. "]),
    !advice.risk ? "" : "Even so, the chance that bad luck breaks a run this short is " +
      `up to ${Math.ceil(100 * advice.risk)}%.`,
    ...plannedEventsSentences(advice),
  ];
}
