// One quantity against one varied key, with a series for each setting of the other keys.
"use strict";

/**
 * @typedef {object} Reading
 * @property {SweepPoint} point
 * @property {string} entry The group, layer or rival.
 * @property {string} setting The values of the keys that are neither plotted against nor held.
 * @property {number | null} predicted
 * @property {number | null} measured
 * @property {(number | null)[]} interval
 * @property {string} flaw Why it does not keep the promises, for the rival if it is one. Or empty.
 * @property {boolean} hidden
 */

/** @param {SweepPoint} point @param {string[]} keys */
function settingOf(point, keys) {
  return keys.map((key) => `${key} = ${point.values[key]}`).join(", ");
}

/** @param {{entry: string, setting: string}} reading */
function seriesName({ entry, setting }) {
  return [entry, setting].filter(Boolean).join(", ");
}

/**
 * A setting that is hidden in a plot of the whole cell is hidden for every group, layer and rival.
 * @param {{entry: string, setting: string}} reading
 */
function hidingNames(reading) {
  return [seriesName(reading), reading.entry, reading.setting];
}

/**
 * Where the scenario fixes the packets, no budget may mend them.
 * @param {SweepPoint} point
 */
function lacksPackets({ feasible, min_budget: least, budget }) {
  return !feasible && least !== null && least <= budget;
}

/** @param {SweepPoint} point @param {SweepFields} [rival] */
function flawOf(point, rival) {
  if (!rival || rival.name === "layered") {
    return point.feasible ? "" : lacksPackets(point) ? "Too few packets" : "Budget too small";
  }
  if (Number(rival.min_budget ?? Infinity) > point.budget) return "Budget too small";
  // This one only believes in its smallest budget. If only groups are promised a share, the worst
  // phone of a sound plan is below it too.
  const layered = point.compare?.find(({ name }) => name === "layered" && point.feasible);
  const needed = Math.min(point.promise, Number(layered?.worst_success ?? 1));
  return rival.name === "independent-loss" && Number(rival.worst_success ?? 1) < needed
    ? "Promise broken by fades" : "";
}

/**
 * @param {SweepFindings} sweep @param {SweepView} view @param {Quantity} quantity
 * @returns {Reading[]}
 */
function readingsOf(sweep, { against, held, hidden }, quantity) {
  const free = sweep.keys.filter((key) => key !== against && !held.has(key));
  const readings = sweep.points
    .filter((point) => [...held].every(([key, value]) => `${point.values[key]}` === value))
    .flatMap((point) => entriesOf(point, quantity.list).map(([entry, fields]) => {
      const read = (field = "") => {
        const value = fields[field];
        return typeof value === "number" ? value : null;
      };
      return {
        point,
        entry,
        setting: settingOf(point, free),
        predicted: read(quantity.predicted),
        measured: read(quantity.measured),
        interval: INTERVAL_FIELDS.map((field) => (quantity.unit === SHARE ? read(field) : null)),
        flaw: flawOf(point, quantity.list === "compare" ? fields : undefined),
      };
    }));
  // What was hidden in other plots may be all that this one has.
  const isHidden = (/** @type {{entry: string, setting: string}} */ one) =>
    hidingNames(one).some((name) => hidden.has(name));
  const hasRest = !readings.every(isHidden);
  return readings.map((one) => ({ ...one, hidden: hasRest && isHidden(one) }));
}

/** @param {Reading} reading @param {string} against @param {string} unit */
function readingNote(reading, against, unit) {
  const { point, predicted, measured, interval: [low, high], flaw } = reading;
  const text = (/** @type {number} */ value) =>
    (unit === SHARE ? finePercent(value) : `${figure(value)} ${unit}`);
  return [
    settingOf(point, [against]),
    ...(predicted === null ? [] : [`Predicted: ${text(predicted)}`]),
    ...(measured === null ? [] : [`Measured: ${text(measured)}`]),
    ...(low === null || high === null ? [] : [`95% interval: ${text(low)} – ${text(high)}`]),
    ...(flaw ? [`${flaw}.`] : []),
  ];
}

/**
 * While there are enough, the colour tells the entry, and the symbol and dashes the setting.
 * @param {Reading[]} readings
 * @param {Quantity} quantity
 * @param {string} against
 * @param {(point: SweepPoint) => number} place
 * @param {(one: Reading) => void} [toggle] Hides a series, or shows it again.
 * @returns {Series[]}
 */
function seriesOf(readings, quantity, against, place, toggle) {
  const entries = [...new Set(readings.map(({ entry }) => entry))];
  const settings = [...new Set(readings.map(({ setting }) => setting))];
  const crossed = entries.length > 1 && entries.length <= SERIES_COLOURS &&
    settings.length > 1 && settings.length <= SYMBOLS.length;
  const bySeries = d3.group(readings, ({ entry, setting }) => JSON.stringify([entry, setting]));
  return [...bySeries.values()].map((own, index) => {
    const { entry, setting } = own[0];
    own.sort((one, other) => place(one.point) - place(other.point));
    /** @param {"predicted" | "measured"} kind @returns {Dot[]} */
    const dots = (kind) => own.map((reading) => ({
      x: place(reading.point),
      y: reading[kind] ?? NaN,
      interval: [reading.interval[0] ?? NaN, reading.interval[1] ?? NaN],
      note: readingNote(reading, against, quantity.unit),
      crossed: reading.flaw !== "",
    }));
    const form = settings.indexOf(setting);
    const measured = dots("measured");
    return {
      label: seriesName(own[0]) || quantity.title,
      style: crossed ? seriesStyle(entries.indexOf(entry), form, form) : seriesStyle(index),
      line: quantity.predicted ? dots("predicted") : measured.map(({ x, y }) => ({ x, y })),
      measured,
      hidden: own[0].hidden,
      toggle: toggle && (() => toggle(own[0])),
    };
  });
}

/**
 * @param {Reading[]} readings @param {Quantity} quantity @param {string} against
 * @param {{log: boolean, height: number}} look A share's logarithmic axis counts its nines.
 * @param {(one: Reading) => void} [toggle] Without it, hidden series are not even listed.
 */
function sweepDrawing(readings, quantity, against, { log, height }, toggle) {
  const values = [...new Set(readings.map(({ point }) => point.values[against]))];
  const numeric = values.every((value) => typeof value === "number");
  const place = (/** @type {SweepPoint} */ point) =>
    (numeric ? Number(point.values[against]) : values.indexOf(point.values[against]));

  const { limit: label, unit } = quantity;
  const limits = new Set(label ? readings.map(({ point }) => point[label]) : []);
  const limit = label && limits.size === 1 ? { label, value: [...limits][0] } : undefined;
  const heights = readings.flatMap(({ predicted, measured, interval, hidden }) =>
    (hidden ? [] : [predicted, measured, interval[0]].flatMap((value) => value ?? [])));
  if (limit) heights.push(limit.value);
  const shareAxis = () => (log
    ? ninesAxis("Share of segments", heights)
    : numberAxis("Share of segments", [...heights, 1], { format: exactPercent }));
  return lineDrawing({
    x: numeric ? numberAxis(against, values.map(Number)) : nameAxis(against, values.map(String)),
    y: unit === SHARE ? shareAxis()
      : log ? logAxis(unit, heights) : numberAxis(unit, [0, ...heights]),
    series: seriesOf(readings, quantity, against, place, toggle)
      .filter(({ hidden }) => toggle || !hidden),
    namesOne: readings.some(({ hidden }) => hidden),
    cross: [...new Set(readings.flatMap(({ flaw, hidden }) => (flaw && !hidden ? flaw : [])))]
      .map((flaw, index) => (index > 0 ? flaw.toLowerCase() : flaw)).join(", or "),
    limit,
    height,
  });
}

/** @param {SweepFindings} sweep @param {Reading[]} readings @param {Quantity} quantity */
function readingsCsv(sweep, readings, { list, predicted, measured }) {
  /** @type {[heading: string, cell: (reading: Reading) => Cell][]} */
  const columns = sweep.keys.map((key) => [key, ({ point }) => point.values[key]]);
  if (list) columns.push([list, ({ entry }) => entry]);
  if (predicted) columns.push([predicted, (reading) => reading.predicted]);
  if (measured && readings.some((reading) => reading.measured !== null)) {
    columns.push([measured, (reading) => reading.measured]);
  }
  if (readings.some(({ interval }) => interval[0] !== null)) {
    INTERVAL_FIELDS.forEach((field, end) => columns.push([field, ({ interval }) => interval[end]]));
  }
  columns.push(["feasible", ({ flaw }) => flaw === ""]);
  return csvText([columns.map(([heading]) => heading),
    ...readings.map((reading) => columns.map(([, cell]) => cell(reading)))]);
}

/**
 * @param {SweepFindings} sweep @param {SweepView} view @param {Quantity} quantity
 * @param {{log: boolean, height: number}} look
 * @param {() => void} redraw
 */
function plotCard(sweep, view, quantity, look, redraw) {
  const all = readingsOf(sweep, view, quantity);
  const readings = all.filter(({ hidden }) => !hidden);
  const draw = sweepDrawing(all, quantity, view.against, look, (pressed) => {
    if (pressed.hidden) hidingNames(pressed).forEach((name) => view.hidden.delete(name));
    else if (readings.some((one) => seriesName(one) !== seriesName(pressed))) {
      view.hidden.add(seriesName(pressed));
    }
    redraw();
  });
  const series = new Set(all.map(({ entry, setting }) => entry + setting)).size;
  const title = `${quantity.title} against ${view.against}`;
  const ofBudgets = /^(min|peak)_budget/.test(quantity.predicted ?? "");
  const gaps = ofBudgets && readings.some(({ predicted }) => predicted === null);
  const zeros = look.log && quantity.unit !== SHARE &&
    readings.some(({ predicted, measured }) => predicted === 0 || measured === 0);
  const isMeasured = readings.some(({ measured }) => measured !== null);
  const about = [
    quantity.about,
    ofBudgets && sweep.belief,
    [...view.held].map(([key, value]) => `With ${key} = ${value}.`),
    series > MOST_IN_LEGEND &&
      "There are too many series for a legend: point at one, or hold a key at one value.",
    gaps && "Where a line has no point, no budget is enough.",
    zeros && "Zeros lie on a line of their own, below the logarithmic scale.",
    quantity.predicted && isMeasured && "Lines are predicted, and hollow markers measured.",
    quantity.predicted && !ofBudgets && sweep.events_left_out > 0 &&
      `Predictions leave the events out${isMeasured ? ", and measurements count them" : ""}.`,
  ].flat().filter(Boolean).join(" ");

  const showAll = () => {
    view.hidden.clear();
    redraw();
  };
  const file = title.toLowerCase().replace(/[^a-z0-9]+/g, "-");
  const captions = [about, `Options: ${sweep.options.join(" ")}`];
  return card(title, about, chart(title, draw), element("p.saves",
    button("Save SVG", () => download(`${file}.svg`, "image/svg+xml",
      svgText(sweepDrawing(all, quantity, view.against, look), `${sweep.name}: ${title}`,
        captions))),
    button("Save CSV", () =>
      download(`${file}.csv`, "text/csv", readingsCsv(sweep, readings, quantity))),
    readings.length < all.length ? button("Show all series", showAll)
      : series > 1 && series <= MOST_IN_LEGEND
        ? element("span.quiet", "Click a name to hide its series.") : ""));
}
