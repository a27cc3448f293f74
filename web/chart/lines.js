// Series as lines and markers: a line is predicted, and a large hollow marker is measured.
"use strict";

/**
 * @typedef {object} Dot
 * @property {number} x
 * @property {number} y NaN leaves a gap.
 * @property {[number, number]} [interval]
 * @property {string[]} [note] For the tooltip.
 * @property {boolean} [crossed]
 */
/** @typedef {{colour: string, symbol: object, dashes: string}} SeriesStyle */
/**
 * @typedef {object} Series
 * @property {string} label
 * @property {SeriesStyle} style
 * @property {Dot[]} line
 * @property {Dot[]} measured
 * @property {boolean} [hidden] It then has only its entry in the legend.
 * @property {() => void} [toggle] What pressing that entry does.
 */

const SERIES_COLOURS = 8;
// D3's circle, square, triangle, diamond, cross, star and wye.
const SYMBOLS = [0, 3, 5, 2, 1, 4, 6].map((index) => d3.symbols[index]);
const DASHES = ["none", "7 4", "2 3", "10 3 2 3", "14 5"];
// A longer legend would be of no use. The tooltip still names each series.
const MOST_IN_LEGEND = 56;
const MOST_MARKERS_ON_A_LINE = 16;
const POINTER_REACH = 40;

/**
 * Eight colours and seven symbols make 56 pairs before one comes again.
 * @param {number} hue
 * @param {number} form
 * @param {number} stroke
 * @returns {SeriesStyle}
 */
function seriesStyle(hue, form = hue, stroke = Math.floor(hue / SERIES_COLOURS)) {
  return {
    colour: `var(--series-${hue % SERIES_COLOURS})`,
    symbol: SYMBOLS[form % SYMBOLS.length],
    dashes: DASHES[stroke % DASHES.length],
  };
}

/** @param {SeriesStyle} style @param {Pair} place @param {boolean} measured */
function marker({ colour, symbol }, place, measured) {
  return shape(measured ? "path.measured" : "path.predicted", {
    d: d3.symbol().type(symbol).size(measured ? 80 : 30)(),
    transform: `translate(${place})`,
    ...(measured ? { fill: "none", stroke: colour, "stroke-width": 1.5 } : { fill: colour }),
  });
}

/** @param {Pair} place */
function crossAt(place) {
  return shape("path.cross", { d: "M-6,-6L6,6M-6,6L6,-6", transform: `translate(${place})` });
}

/** @param {SeriesStyle} style @param {string} d @param {number} width */
function seriesLine({ colour, dashes }, d, width = 2) {
  return shape("path", { d, fill: "none", stroke: colour, "stroke-dasharray": dashes,
    "stroke-width": width, opacity: width > 2 ? 0.5 : 1 });
}

/**
 * A line that later ones would hide is drawn wider and paler, so that it shows around them.
 * @param {PlotArea} area @param {Series[]} series @param {number} index
 */
function lineWidth(area, series, index) {
  const own = series[index].line;
  const covering = series.slice(index + 1, MOST_IN_LEGEND).filter(({ line }) =>
    line.length === own.length && line.every(({ y }, at) =>
      Object.is(y, own[at].y) || Math.abs(area.y(y) - area.y(own[at].y)) < 1.5));
  return 2 + 4 * Math.min(covering.length, 3);
}

/** @param {PlotArea} area @param {Series} series @param {number} width */
function drawSeries(area, { style, line, measured }, width) {
  const place = (/** @type {Dot} */ dot) => /** @type {Pair} */ ([area.x(dot.x), area.y(dot.y)]);
  const drawn = (/** @type {Pair} */ point) => point.every(Number.isFinite);
  const stride = Math.ceil(line.length / MOST_MARKERS_ON_A_LINE);
  const group = shape("g.series", {},
    seriesLine(style, d3.line().defined(drawn)(line.map(place)) ?? "", width));
  for (const dot of [...line, ...measured]) {
    if (dot.crossed && drawn(place(dot))) group.append(crossAt(place(dot)));
  }
  line.forEach((dot, index) => {
    const alone = [index - 1, index + 1].every((at) => !line[at] || !drawn(place(line[at])));
    if (dot.note && drawn(place(dot)) && (alone || dot.y === 0 || index % stride === 0)) {
      group.append(marker(style, place(dot), false));
    }
  });
  for (const dot of measured.filter((one) => drawn(place(one)))) {
    const [low, high] = (dot.interval ?? []).map(area.y);
    if (low > high) {
      group.append(shape("path", { d: `M${area.x(dot.x)},${low}V${high}`, stroke: style.colour }));
    }
    group.append(marker(style, place(dot), true));
  }
  return group;
}

/** @param {Series} series */
function seriesEntry({ label, style, line }) {
  const stroke = line.length > 0 ? seriesLine(style, "M-16,0H16") : "";
  const symbol = marker(style, [0, 0], !line.some(({ note }) => note));
  return { label, sample: shape("g", {}, stroke, symbol) };
}

/** @param {SVGElement} item @param {boolean} isPressed @param {() => void} press */
function makeSwitch(item, isPressed, press) {
  item.classList.add("toggles");
  item.setAttribute("role", "button");
  item.setAttribute("tabindex", "0");
  item.setAttribute("aria-pressed", `${isPressed}`);
  item.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" && event.key !== " ") return;
    event.preventDefault();
    press();
  });
}

/**
 * Pointing at a legend's entry fades the other series. `cross` says what a crossed dot means. A
 * single series has no entry, unless the plot `namesOne`.
 * @param {{x: Axis, y: Axis, series: Series[], limit?: {value: number, label: string},
 *          cross?: string, namesOne?: boolean, height: number}} plot
 * @returns {Drawing}
 */
function lineDrawing({ series: all, limit, cross = "", namesOne = false, ...layout }) {
  const series = all.filter(({ hidden }) => !hidden);
  const listed = (all.length > 1 || namesOne) && all.length <= MOST_IN_LEGEND ? all : [];
  return (width) => {
    const area = plotArea(width, layout);
    const groups = series.map((one, index) =>
      drawSeries(area, one, lineWidth(area, series, index)));
    const crosses = groups.some((group) => group.querySelector(".cross"))
      ? [{ label: cross, sample: crossAt([0, 0]) }] : [];
    const key = legend([...listed.map(seriesEntry), ...crosses], area.end + 8, width, 32);
    const single = (/** @type {number} */ chosen) => groups.forEach((group, index) =>
      group.classList.toggle("faded", chosen >= 0 && index !== chosen));
    listed.forEach((one, index) => {
      const item = key.items[index];
      const singleOut = () => single(series.indexOf(one));
      if (one.toggle) makeSwitch(item, !one.hidden, one.toggle);
      item.addEventListener("pointerenter", singleOut);
      item.addEventListener("click", one.toggle ?? singleOut);
      item.addEventListener("pointerleave", () => single(-1));
    });

    const drawn = picture(width, key.bottom + 2,
      ...area.parts, limit ? limitLine(area, limit) : "", ...groups, ...key.items);
    withTooltip(drawn, (x, y) => (y < area.bottom + 8 ? nearestNotes(area, series, x, y) : null));
    return drawn;
  };
}

/**
 * Of the dot nearest to a place, and of those that it hides.
 * @param {PlotArea} area @param {Series[]} series @param {number} x @param {number} y
 */
function nearestNotes(area, series, x, y) {
  const near = series.flatMap(({ label, style, line, measured }) =>
    [...line, ...measured].flatMap(({ note, ...dot }) => {
      const distance = Math.hypot(area.x(dot.x) - x, area.y(dot.y) - y);
      return note && distance < POINTER_REACH ? [{ label, style, note, distance }] : [];
    })).sort((one, other) => one.distance - other.distance);
  if (near.length === 0) return null;
  return near.slice(0, 4).filter(({ distance }) => distance < near[0].distance + 0.5)
    .flatMap(({ label, style, note }) => [keyed(named(label), style.colour), ...note]);
}
