// What the charts over the run's time share: their axis, their incidents, and a tooltip.
"use strict";

// Incidents that do not fit in these rows above a chart are only marks along its top.
const LABEL_ROWS = 4;
// Charts above one another line up.
const TIME_CHART_LEFT = 76;
// Sharp edges may drop whatever is thinner.
const LEAST_MARK = 1.2;

/** @param {RunReport} report @param {number} segment */
function secondsAt(report, segment) {
  return (segment * report.segment_ms) / 1000;
}

/** @param {RunReport} report @returns {Axis} Its values are seconds. */
function timeAxis(report) {
  const end = secondsAt(report, report.segments);
  const [unit, name] = end >= 600 ? [60, "Minutes"] : [1, "Seconds"];
  const { place, marks } = numberAxis("", [0, end / unit], { exact: true });
  return {
    title: `${name} into the run`,
    place: (seconds) => place(Math.min(Math.max(seconds, 0), end) / unit),
    marks: (count) => marks(count).map(([value, label]) => [value * unit, label]),
  };
}

/**
 * One for all who go to the same place at the same time, whatever they watch.
 * @param {RunReport} report
 */
function movesOf(report) {
  const places = new Map(report.groups.map(({ name, place }) => [name, place]));
  const together = d3.group(report.moves ?? [], ({ to, first_segment: first, segments }) =>
    JSON.stringify([places.get(to), first, segments]));
  return [...together.values()].map((moves) => ({
    at_s: secondsAt(report, moves[0].first_segment),
    for_s: secondsAt(report, moves[0].segments),
    label: `${counted(d3.sum(moves.map(({ phones }) => phones)), "phone")} moved to ` +
      places.get(moves[0].to),
    fill: "var(--series-2)",
  }));
}

/** @param {RunReport} report @param {Fault} fault */
function faultColour({ live }, { cost, results_missing: lacks }) {
  return `var(--${cost || (lacks && !live) ? "warning" : "grey"})`;
}

/** @param {RunReport} report */
function incidentsOf(report) {
  return [
    ...movesOf(report),
    ...runEvents(report).map((event) =>
      ({ ...event, label: eventName(report, event), fill: "var(--series-7)" })),
    ...report.events.map((fault) =>
      ({ ...fault, label: faultName(fault), fill: faultColour(report, fault) })),
  ].sort((one, other) => one.at_s - other.at_s);
}

/**
 * A bar for each fault, event and move, with its name if all names fit.
 * @param {RunReport} report @param {number} width
 */
function incidentMarks(report, width) {
  const { x, right } = plotArea(width,
    { x: timeAxis(report), y: null, height: 0, left: TIME_CHART_LEFT });
  /** @type {number[]} */
  const rowEnds = [];
  const marks = incidentsOf(report).map(({ at_s, for_s, label, fill }) => {
    const [from, to] = [x(at_s), Math.max(x(at_s + for_s), x(at_s) + 2)];
    const start = Math.min(from, right - textWidth(label));
    const free = rowEnds.findIndex((end) => end < start);
    const row = free < 0 ? Math.min(rowEnds.length, LABEL_ROWS) : free;
    rowEnds[row] = Math.max(to, start + textWidth(label)) + 8;
    return { from, to, start, row, label, fill };
  });
  const labelled = rowEnds.length <= LABEL_ROWS && marks.every(({ start }) => start >= 0);
  return {
    height: labelled ? 22 * rowEnds.length : 8,
    parts: marks.flatMap(({ from, to, start, row, label, fill }) => (labelled
      ? [shape("text.strong", { x: start, y: 22 * row + 11 }, label),
        shape("path", { d: box(from, 22 * row + 14, to, 22 * row + 19), fill })]
      : [shape("path", { d: box(from, 0, to, 6), fill })])),
  };
}

/** @param {RunReport} report @param {PlotArea} area @param {TimeBucket | Need} bucket */
function edgesOf(report, area, { first_segment: first, segments }) {
  return [first, first + segments].map((segment) => area.x(secondsAt(report, segment)));
}

/**
 * The same for a mark that must show, however many steps share a pixel.
 * @param {RunReport} report @param {PlotArea} area @param {TimeBucket | Need} bucket
 */
function visibleEdgesOf(report, area, bucket) {
  const [left, right] = edgesOf(report, area, bucket);
  return [left, Math.max(right, left + LEAST_MARK)];
}

/**
 * @param {RunReport} report @param {SVGElement} drawn @param {PlotArea} area
 * @param {(bucket: TimeBucket, y: number) => Content[]} describe
 */
function withTimeTooltip(report, drawn, area, describe) {
  withTooltip(drawn, (x, y) => {
    const bucket = report.timeline.find((one) => x < edgesOf(report, area, one)[1]);
    if (!bucket || x < area.left || y > area.bottom) return null;
    const { first_segment: first, segments } = bucket;
    const [from, to] = [secondsAt(report, first), secondsAt(report, first + segments)];
    const during = incidentsOf(report)
      .filter(({ at_s, for_s }) => at_s < to && at_s + for_s >= from);
    return [
      element("strong", `${duration(from)}, ${segmentsText([[first, first + segments]])}`),
      ...describe(bucket, y),
      listed(during.map(({ label }) => label), MOST_NAMED).join(""),
    ];
  });
  return drawn;
}
