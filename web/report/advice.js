// The settings that the planner has worked out for all groups that lost too much over the air.
"use strict";

/**
 * As a shell reads it back.
 * @param {string} word
 */
function shellWord(word) {
  return /^[\w.=-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`;
}

/** @param {RunReport} report @param {Advice} advice @returns {Content[]} */
function leftOutSentence(report, { left_out: channels, settings }) {
  if (channels.length === 0) return [];
  const groups = new Set(channels.map(({ group }) => report.groups[group].name));
  const events = new Set(channels.flatMap((channel) => channel.events)
    .sort((one, other) => one - other));
  return ["No budget is enough for ", ...listed([...groups].map(named), MOST_NAMED), " during ",
    ...listed([...events].map((at) => `event ${at + 1}`), MOST_NAMED),
    `${settings.length > 0 ? ", so this leaves that out" : ""}. It takes a better signal, ` +
    "or a deadline that outlasts the fades. "];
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
  ];
}

/** @param {RunReport} report @returns {Content[]} */
function plannedFix(report) {
  const { advice } = report;
  if (advice === null) {
    return ["The search for settings that would hold had not ended when this page was written. ",
      code("layercast advise DIR"), " takes as long as it needs."];
  }
  if (!advice || advice.budget === null) {
    return ["The planner finds no budget that is enough: lower the bitrate, a target or the " +
      "coverage, or make the deadline longer."];
  }
  const fix = [...settingsSentences(report, advice), ...leftOutSentence(report, advice)];
  return [
    ...(fix.length > 0 ? fix : ["The plan needs no change. Run more segments. "]),
    !advice.risk ? "" : "Even so, the chance that bad luck breaks a run this short is " +
      `up to ${Math.ceil(100 * advice.risk)}%.`,
  ];
}
