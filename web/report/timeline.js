// The run through time: the layers that phones got, and when each group missed its target.
"use strict";

const MOST_STRIPS = 24;

/**
 * From yellow for the base towards blue. Black text can be read on each.
 * @param {number} layer @param {number} layers
 */
function layerColour(layer, layers) {
  const height = layers > 1 ? (layer - 1) / (layers - 1) : 1;
  // Among many, hue alone does not tell neighbours apart.
  const [turn, lightness] = layers > 6 ? [240, 84 - 26 * (layer % 2)] : [175, 88 - 36 * height];
  return `${d3.hcl(95 + turn * height, 42, lightness)}`;
}

/**
 * With its sign written where it is thickest, if there is room.
 * @param {string} fill @param {string} sign
 * @param {{left: number, top: number, right: number, bottom: number}[]} boxes
 */
function layerBand(fill, sign, boxes) {
  const d = boxes.map(({ left, top, right, bottom }) => box(left, top, right, bottom)).join("");
  const thickness = (/** @type {typeof boxes[0]} */ { top, bottom }) => bottom - top;
  const best = boxes.reduce((one, other) => (thickness(other) > thickness(one) ? other : one));
  const [x, y] = [(best.left + best.right) / 2, (best.top + best.bottom) / 2 + 4];
  const fits = thickness(best) >= 11 && best.right - best.left >= textWidth(sign);
  return {
    band: shape("path.area", { d, fill }),
    label: fits ? shape("text.centred", { x, y, fill: "black" }, sign) : "",
  };
}

/**
 * The best layer lies at the bottom, and the axis leaves out what is only that layer all along.
 * @param {RunReport} report
 * @returns {Drawing}
 */
function layersDrawing(report) {
  /** @type {{label: string, sign?: string, fill: string, count: (of: TimeBucket) => number}[]} */
  const kinds = [
    ...d3.range(report.layers, 0, -1).map((layer) => ({
      label: inRunTerms(`Layer ${layer}`),
      sign: `${layer}`,
      fill: layerColour(layer, report.layers),
      count: (/** @type {TimeBucket} */ bucket) => bucket.layer_counts[layer],
    })),
    { label: "No picture", fill: "var(--bad)", count: (bucket) => bucket.layer_counts[0] },
    { label: "Absent", fill: "var(--grey)", count: (bucket) => bucket.absent },
    { label: "Not reported", fill: "var(--faint)", count: (bucket) => bucket.unreported },
  ];
  const seen = kinds.filter(({ count }) => report.timeline.some(count));
  const lowest = Math.min(0.999,
    ...report.timeline.map((one) => seen[0].count(one) / one.scheduled));
  const floor = Math.max(0, lowest - (1 - lowest) / 4);
  const y = numberAxis("Phones", [floor, 1], { format: exactPercent });

  return (width) => {
    const marks = incidentMarks(report, width);
    const area = plotArea(width,
      { x: timeAxis(report), y, height: 170, top: marks.height + 8, left: TIME_CHART_LEFT });
    const levels = report.timeline.map(() => 0);
    const bands = seen.map(({ fill, sign = "", count }) =>
      layerBand(fill, sign, report.timeline.flatMap((bucket, index) => {
        const [left, right] = visibleEdgesOf(report, area, bucket);
        const bottom = Math.min(area.y(levels[index]), area.bottom);
        levels[index] += count(bucket) / bucket.scheduled;
        return count(bucket) > 0 ? [{ left, right, bottom, top: area.y(levels[index]) }] : [];
      })));
    const key = legend(seen.map(({ label, fill }) => areaEntry(label, fill)), area.end + 4, width);
    const drawn = picture(width, key.bottom, ...area.parts, ...bands.map(({ band }) => band),
      ...bands.map(({ label }) => label), ...marks.parts, ...key.items);
    return withTimeTooltip(report, drawn, area, (bucket) =>
      seen.filter(({ count }) => count(bucket) > 0).map(({ label, fill, count }) =>
        keyed(`${label}: ${percent(count(bucket) / bucket.scheduled)}`, fill)));
  };
}

/**
 * A strip for each group. Lines could not be told apart when there are many.
 * @param {RunReport} report @param {GroupResult[]} groups
 * @returns {Drawing}
 */
function missesDrawing(report, groups) {
  const allowed = Number((1 - report.promise).toPrecision(6));
  const limits = [0, allowed, ...[0.1, 0.5].filter((limit) => limit > allowed), 1];
  const heat = (/** @type {number} */ level) => `var(--heat-${level})`;
  const entries = limits.map((limit, level) => areaEntry(level === 0 ? "None missed"
    : `Up to ${exactPercent(limit)}${level === 1 ? ", as the promise allows" : ""}`, heat(level)));
  const indexes = groups.map((group) => report.groups.indexOf(group));

  return (width) => {
    const marks = incidentMarks(report, width);
    const names = groups.map(({ name }) => wrapped(name, width - TIME_CHART_LEFT - 18));
    let height = marks.height;
    const tops = names.map((lines) => (height += lines.length * LINE_HEIGHT + 17) - 13);
    const area = plotArea(width,
      { x: timeAxis(report), y: null, height, top: 0, left: TIME_CHART_LEFT });
    const strips = indexes.flatMap((index, row) => {
      const cells = d3.group(report.timeline, ({ groups: { [index]: [reached, present] } }) =>
        limits.findIndex((limit) => present > 0 && (present - reached) / present <= limit));
      cells.delete(-1);
      return [
        paragraph(names[row], area.left, tops[row] - names[row].length * LINE_HEIGHT,
          "text.strong"),
        // Where steps share a pixel, the worst lies on top.
        ...[...cells].sort(([one], [other]) => one - other).map(([level, buckets]) =>
          shape("path.area", {
            fill: heat(level),
            d: buckets.map((bucket) => visibleEdgesOf(report, area, bucket))
              .map(([left, right]) => box(left, tops[row], right, tops[row] + 13)).join(""),
          })),
      ];
    });
    const key = legend(entries, area.end + 4, width);
    const drawn = picture(width, key.bottom,
      ...area.parts, ...strips, ...marks.parts, ...key.items);
    return withTimeTooltip(report, drawn, area, (bucket, y) => {
      const row = tops.findIndex((top) => y <= top + 13);
      const [reached, present] = bucket.groups[indexes[row]];
      return [named(groups[row].name),
        `Missed ${commas(present - reached)} of ${counted(present, "outcome")}`];
    });
  };
}

/** @param {RunReport} report */
function missesParts(report) {
  const promised = groupsByShare(report).filter(hasTarget);
  const worst = new Set(promised.slice(0, MOST_STRIPS));
  const groups = report.groups.filter((group) => worst.has(group));
  if (groups.length === 0) return [];
  return [
    element("h3", `How many phones${withinCoverage(report)} missed their target` +
      (groups.length < promised.length ? `, in the ${groups.length} lowest groups` : "")),
    chart("The share of each group that missed, over time", missesDrawing(report, groups)),
  ];
}

/** @param {RunReport} report */
function timelineCard(report) {
  const stride = report.timeline[0]?.segments ?? 1;
  return card("Through the run",
    `The phones by the highest ${rung} that they got. The axis may start high, to show the few ` +
      "that got less than the best." +
      (stride > 1 ? ` Each step is ${stride} segments.` : "") +
      (report.events.length === 0 ? "" : " A fault's bar is grey if it touched no phone" +
        `${report.live ? " in the results so far" : ""}.`),
    chart(`The share of phones at each ${rung}, over time`, layersDrawing(report)),
    ...missesParts(report));
}
