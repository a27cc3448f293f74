// The phones that fared worst.
"use strict";

/**
 * @param {JudgedPhone[]} phones
 * @param {string[]} headings
 * @param {(phone: JudgedPhone) => string[]} cells
 */
function phoneTable(phones, headings, cells) {
  return table(["Group", "Phone", term("loss", "Mean loss"), ...headings], phones.map((one) =>
    [named(one.group), `${one.phone}`, percent(one.mean_loss), ...cells(one)]));
}

/** @param {RunReport} report */
function phoneCards(report) {
  if (report.worst_phones.length === 0) return [];
  return [
    card("The worst phones",
      `Those${withinCoverage(report)} that reached their target least often.`,
      phoneTable(report.worst_phones, ["Segments", "On target"], ({ reached, present }) =>
        [`${commas(reached)} of ${commas(present)}`, percent(reached / present)])),
    card("The longest runs of misses",
      ["To replay one: ", commandOnRun("explain", "--phone N --segment N")],
      phoneTable(report.longest_misses, ["From segment", "In a row"], ({ longest_miss: miss }) =>
        [`${miss.first_segment}`, commas(miss.segments)])),
  ].map(half);
}
