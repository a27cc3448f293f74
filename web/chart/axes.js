// Axes, and the plot area between them.
"use strict";

/**
 * @typedef {object} Axis
 * @property {string} title
 * @property {(value: number) => number} place From 0 at its start to 1 at its end.
 * @property {(count: number) => [value: number, label: string][]} marks About so many.
 */

/** @typedef {ReturnType<typeof plotArea>} PlotArea */

/**
 * @param {string} title
 * @param {number[]} values That it must hold.
 * @param {{format?: (value: number) => string, exact?: boolean}} settings
 *   An exact axis ends at the values, and not at round numbers.
 * @returns {Axis}
 */
function numberAxis(title, values, { format = markLabel, exact = false } = {}) {
  const [low, high] = [d3.min(values) ?? 1, d3.max(values) ?? 1];
  const scale = d3.scaleLinear().domain([low, low < high ? high : high + 1]);
  if (!exact) scale.nice(6);
  return {
    title,
    place: (value) => scale(value),
    marks: (count) => scale.ticks(count).map((value) => [value, format(value)]),
  };
}

// The part of a logarithmic axis that lies between a zero and the lowest power of ten.
const ZERO_GAP = 0.14;

/**
 * If any value is zero, that has a mark of its own below the scale.
 * @param {string} title
 * @param {number[]} values That it must hold.
 * @returns {Axis}
 */
function logAxis(title, values) {
  const positive = values.filter((value) => value > 0);
  const [low, high] = [d3.min(positive) ?? 1, d3.max(positive) ?? 1];
  const scale = d3.scaleLog().domain(low < high ? [low, high] : [low / 10, high * 10]).nice(6);
  const gap = positive.length < values.length ? ZERO_GAP : 0;
  return {
    title,
    place: (value) => (value > 0 ? gap + (1 - gap) * scale(value) : 0),
    marks(count) {
      const label = scale.tickFormat(count, markLabel);
      return [...(gap > 0 ? [0] : []), ...scale.ticks(count).filter(label)]
        .map((value) => [value, markLabel(value)]);
    },
  };
}

/** @param {number} value */
function markLabel(value) {
  const tiny = value !== 0 && Math.abs(value) < 1e-4;
  return tiny ? `${Number(value.toPrecision(6)).toExponential()}`
    : value.toLocaleString("en-US", { maximumSignificantDigits: 12 });
}

/**
 * The values are the indexes of the names.
 * @param {string} title
 * @param {string[]} names
 * @returns {Axis}
 */
function nameAxis(title, names) {
  return {
    title,
    place: (index) => (index + 0.5) / names.length,
    marks: (count) => [...names.entries()]
      .filter(([index]) => index % Math.ceil(names.length / (2 * count)) === 0),
  };
}

// More than these are counted, and not written out.
const MOST_NINES_WRITTEN = 6;

/**
 * An axis on which each further nine of 90%, 99% and 99.9% is one step, and 100% is the last.
 * @param {string} title
 * @param {number[]} shares That it must tell apart. A higher one lies between its last two steps.
 * @returns {Axis}
 */
function ninesAxis(title, shares) {
  const nines = (/** @type {number} */ share) => -Math.log10(1 - share);
  const known = shares.filter((share) => share < 1).map(nines);
  const first = Math.max(0, Math.ceil(d3.min(known) ?? 2) - 1);
  const last = Math.max(3, Math.ceil(d3.max(known) ?? 0)) + 1;
  const step = (/** @type {number} */ share) =>
    (share < 1 ? Math.max(first, Math.min(nines(share), last - 0.5)) : last);
  return {
    title,
    place: (share) => (step(share) - first) / (last - first),
    marks: (count) => d3.range(last, first - 1, -Math.ceil((last - first) / count))
      .map((at) => {
        const share = at < last ? 1 - 10 ** -at : 1;
        return [share, at < last && at > MOST_NINES_WRITTEN ? `${at} nines` : exactPercent(share)];
      }),
  };
}

/**
 * Draws both axes and the grid. The caller draws over `parts`, and may go on below `end`.
 * @param {number} width Of the whole picture.
 * @param {{x: Axis, y: Axis | null, height: number, top?: number, left?: number}} layout
 */
function plotArea(width, { x: across, y: up, height, top = 8, left }) {
  const heights = up?.marks(Math.max(2, height / 45)) ?? [];
  const start = left ?? 30 + Math.max(...heights.map(([, label]) => textWidth(label)), 0);
  const [right, bottom] = [width - 18, top + height];
  const x = (/** @type {number} */ value) => start + across.place(value) * (right - start);
  const y = (/** @type {number} */ value) =>
    (up && !Number.isNaN(value) ? bottom - up.place(value) * height : NaN);

  const parts = heights.flatMap(([value, label]) => [
    shape("path.grid", { d: `M${start},${y(value)}H${right}` }),
    shape("text", { x: start - 6, y: y(value) + 4, "text-anchor": "end" }, label),
  ]);
  const marks = across.marks(Math.max(2, (right - start) / 90));
  const labels = marks.map(([, label]) => wrapped(label, (right - start) / marks.length + 8));
  marks.forEach(([value], index) => parts.push(
    shape("path.grid", { d: `M${x(value)},${up ? top : bottom}V${bottom + 4}` }),
    paragraph(labels[index], x(value), bottom + 5, "text.centred")));

  const below = bottom + 7 + LINE_HEIGHT * Math.max(...labels.map((lines) => lines.length), 1);
  const title = wrapped(across.title, right - start);
  parts.push(paragraph(title, (start + right) / 2, below, "text.centred"));
  if (up) {
    const transform = `translate(12,${top + height / 2}) rotate(-90)`;
    parts.push(shape("text.centred", { transform }, up.title));
  }
  return { x, y, left: start, right, top, bottom, end: below + LINE_HEIGHT * title.length, parts };
}

/**
 * A dashed level line with its name.
 * @param {PlotArea} area
 * @param {{value: number, label: string}} limit
 */
function limitLine(area, { value, label }) {
  const y = area.y(value);
  const baseline = y < area.top + 16 ? y + 14 : y - 5;
  return shape("g", {},
    shape("path.limit", { d: `M${area.left},${y}H${area.right}` }),
    shape("text.limit-name", { x: area.right - 4, y: baseline, "text-anchor": "end" }, label));
}
