// Each group's share beside the promise.
"use strict";

/** @param {RunReport} report @param {{share: number | null}} counts */
function shareCell(report, counts) {
  // Nothing is green without a verdict.
  const judged = !report.live && report.verdict !== "incomplete";
  const good = judged && counts.share !== null ? ".good" : "";
  return element(`strong${isShort(report, counts) ? ".bad" : good}`, percent(counts.share));
}

/**
 * @param {RunReport} report @param {Axis} axis @param {GroupResult} group
 * @returns {Drawing}
 */
function shareDrawing(report, axis, group) {
  return (width) => {
    const x = (/** @type {number} */ share) => 22 + axis.place(share) * (width - 44);
    const { share, predicted, confidence_interval: interval } = group;
    const colour = isShort(report, group) ? "var(--bad)" : "var(--accent)";
    return picture(width, 26,
      ...axis.marks(width / 70).map(([at]) => shape("path.grid", { d: `M${x(at)},0V26` })),
      shape("path.limit", { d: `M${x(report.promise)},0V26` }),
      interval ? shape("path", {
        d: box(x(interval[0]), 8, x(interval[1]), 18), fill: colour, opacity: 0.3,
      }) : "",
      share === null ? "" : shape("circle", { cx: x(share), cy: 13, r: 6, fill: colour }),
      predicted === null ? "" : shape("path", {
        d: `M${x(predicted) - 4},9l8,8m0,-8l-8,8`, stroke: "var(--ink)", "stroke-width": 1.5,
      }));
  };
}

/** @param {Axis} axis @returns {Drawing} */
function shareScaleDrawing(axis) {
  return (width) => picture(width, 16, ...axis.marks(width / 70).map(([at, label]) =>
    shape("text.centred", { x: 22 + axis.place(at) * (width - 44), y: 12 }, label)));
}

/** @param {RunReport} report */
function eventsLeftOut(report) {
  const events = report.channel_events.filter(({ segments }) => segments > 0);
  if (events.every(({ planned }) => planned)) return "";
  return ` without the ${events.some(({ planned }) => planned) ? "unplanned " : ""}events`;
}

/** @param {RunReport} report */
function promiseCard(report) {
  const axis = ninesAxis("", report.groups.flatMap((group) => [report.promise, group.share ?? 1,
    Math.min(report.promise, group.predicted ?? 1, ...group.confidence_interval ?? [])]));
  const row = (/** @type {Content[]} */ ...cells) =>
    element("div.share", ...cells.map((cell) => element("div", cell)));
  return card("Each group against its promise",
    [`${report.plan?.layers[0].stream ? "Each stream has up to" : "The video has"} ` +
      `${report.layers} `, term(rung, report.layers > 1 ? `${rung}s` : rung),
      report.layers > 1 && !report.renditions
        ? ", each of which makes the picture better, and " : " and ",
      "is cut into ", term("segment", "segments"), ` of ${duration(secondsAt(report, 1))}. Each `,
      term("group"), " was promised its ", term("target"), ` ${rung} in ` +
      `${exactPercent(report.promise)} of them: the dashed line. The dot is what it got, the ` +
      "band its ", term("95% interval"), ", and the cross what the planner predicted" +
      `${eventsLeftOut(report)}.`],
    row("", "", chart("The scale of the shares", shareScaleDrawing(axis))),
    ...report.groups.map((group) => row(
      element("span", named(group.name), " ", element("span.quiet", targetName(group))),
      shareCell(report, group),
      group.target_layer === 0 ? ""
        : chart("The share against the promise", shareDrawing(report, axis, group)))));
}

/** @param {GroupResult} group */
function targetName({ target_layer: layer }) {
  return layer > 0 ? `${rung}\u00a0${layer}` : "no\u00a0promise";
}

function outsideCoverage() {
  return element("span.quiet", "outside its ", term("coverage"));
}

/** @param {RunReport} report @param {GroupResult} group @returns {Content[][]} */
function countRows(report, group) {
  /** @param {Counts & {phones: number, visitors?: number}} counts */
  const sizes = ({ phones, visitors, present, reached, absent }) => [
    commas(phones) + (visitors ? ` + ${counted(visitors, "visitor")}` : ""),
    ...[present, present - reached, ...(report.simulated ? [] : [absent])].map(commas),
  ];
  const replayed = (/** @type {string} */ share) => (hasReplays(report) ? [share] : []);
  const rest = group.outside_coverage;
  const judged = [
    named(group.name),
    shareCell(report, group),
    ...replayed(percent(group.replayed_share)),
    ...sizes(group),
    group.confidence_interval?.map((end) => percent(end)).join(" – ") ?? NOTHING,
    percent(group.predicted),
    percent(group.worst_seats.share),
  ];
  if (!rest || !(rest.phones || rest.visitors)) return [judged];
  return [judged,
    [outsideCoverage(), percent(rest.share), ...replayed(""), ...sizes(rest), "", "", ""]];
}

/** @param {RunReport} report */
function countsCard(report) {
  return card("The counts behind the shares",
    ["An ", term("outcome"), " is one phone in one segment. It is missed if the phone got less " +
      "than its target."],
    table(
      ["Group", "On target", ...(hasReplays(report) ? [term("replayed", "With replays")] : []),
        "Phones", "Outcomes", "Missed",
        ...(report.simulated ? [] : [term("absent", "Absent")]),
        term("95% interval"), "Predicted", term("worst seats", "Worst seats")],
      report.groups.flatMap((group) => countRows(report, group))));
}
