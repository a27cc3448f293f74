// What the video's segments need against the budget, and which targets they shed.
"use strict";

/**
 * @param {RunReport} report @param {Need[]} needs
 * @returns {Drawing}
 */
function needDrawing(report, needs) {
  const y = numberAxis("Slots", [0, report.budget, ...needs.map(({ most }) => most)]);
  const shed = report.groups.flatMap((group) => group.shed.ranges);
  const isCoarse = needs[0].segments > 1;
  const [pale, solid, over, mark] = ["faint", "series-0", "warning", "bad"].map(
    (name) => `var(--${name})`);
  const entries = [
    areaEntry(isCoarse ? `Mean of ${needs[0].segments} segments` : "Need", solid),
    ...(isCoarse ? [areaEntry("The neediest of them", pale)] : []),
    areaEntry("Over the budget, which is the dashed line", over),
    ...(shed.length > 0 ? [areaEntry("A target is shed", mark)] : []),
  ];

  return (width) => {
    const area = plotArea(width,
      { x: timeAxis(report), y, height: 170, top: 18, left: TIME_CHART_LEFT });
    const bars = (/** @type {string} */ fill, /** @type {number} */ from,
      /** @type {"mean" | "most"} */ to) => shape("path.area", {
      fill,
      d: needs.filter((need) => need[to] > from).map((need) => {
        const [left, right] = visibleEdgesOf(report, area, need);
        const bottom = area.y(from);
        return box(left, Math.min(area.y(need[to]), bottom - LEAST_MARK), right, bottom);
      }).join(""),
    });
    const marks = shed.map((range) => range.map((at) => area.x(secondsAt(report, at))))
      .map(([left, right]) => box(left, 2, Math.max(right, left + 2), 12));
    const key = legend(entries, area.end + 4, width);
    const drawn = picture(width, key.bottom, ...area.parts,
      bars(pale, 0, "most"), bars(solid, 0, "mean"), bars(over, report.budget, "most"),
      shape("path", { d: [...new Set(marks)].join(""), fill: mark }),
      limitLine(area, { value: report.budget, label: "" }),
      ...key.items);
    return withTimeTooltip(report, drawn, area, ({ first_segment: first, segments }) => {
      const need = needs.find((one) => one.first_segment === first);
      const names = report.groups.filter(({ shed: { ranges } }) =>
        ranges.some(([begin, end]) => begin < first + segments && end > first))
        .map(({ name }) => name);
      return [need ? `Needs ${isCoarse ? "up to" : "about"} ${counted(need.most, "slot")}` : "",
        names.length > 0 ? `Shed for ${listed(names, MOST_NAMED).join("")}` : ""];
    });
  };
}

/** @param {RunReport} report @returns {Content[]} */
function budgetSentences({ peaks, budget, misinformed }) {
  if (!peaks) return [];
  const slots = (/** @type {number | null} */ count) =>
    (count === null ? "more than any budget" : counted(count, "slot"));
  return ["The ", term("budget"), ` is ${slots(budget)}. ` +
    `${misinformed ? "On the channels that the planner was told of, the" : "The"} run as a whole ` +
    `needs ${slots(peaks.min_budget)}, and its neediest segment by itself ` +
    `${slots(peaks.peak_budget)}. `];
}

/** @param {RunReport} report @param {SegmentRanges} ranges */
function startsText(report, ranges) {
  const starts = ranges.map(([begin]) => duration(secondsAt(report, begin)));
  return listed(starts, MOST_NAMED).join("") + (starts.length > MOST_NAMED ? " times" : "");
}

/** @param {RunReport} report */
function peaksCard(report) {
  const needs = report.peaks?.needs;
  const shed = report.groups.filter((group) => group.shed.segments > 0);
  if (!needs && shed.length === 0) return "";
  const made = card("Need against the budget",
    [...budgetSentences(report), shed.length > 0 ? "A target that is " : "No target was ",
      term("shed"), shed.length > 0 ? " counts as a miss." : `${report.live ? " so far" : ""}.`],
    needs ? chart("The slots that segments need, over time", needDrawing(report, needs)) : "",
    shed.length === 0 ? "" : table(
      ["Target shed for", "From", "Segments", "Of the run", "Longest in a row"],
      shed.map(({ name, shed: { ranges, segments, longest } }) => [
        named(name),
        startsText(report, ranges),
        commas(segments),
        percent(segments / report.segments),
        commas(longest),
      ]), 2));
  made.id = "peaks";
  return made;
}
