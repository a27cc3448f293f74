// What the reader has chosen. It is kept in the page's address, so a refresh or a link shows it.
"use strict";

const MOST_SETTINGS_AT_FIRST = 16;

/** @param {Quantity} quantity */
function startsLogarithmic({ log, unit }) {
  return log ?? unit === SHARE;
}

/** @param {Quantity} quantity */
function plotName({ list, predicted, measured }) {
  return [list, predicted ?? measured].filter(Boolean).join(".");
}

/**
 * The last keys are held at their first values, until few enough settings are left to tell apart.
 * @param {SweepFindings} sweep @param {Quantity[]} quantities
 * @returns {SweepView}
 */
function firstView({ keys: [against, ...free], points }, quantities) {
  const held = new Map();
  while (new Set(points.map((point) => settingOf(point, free))).size > MOST_SETTINGS_AT_FIRST) {
    const key = free.pop() ?? "";
    held.set(key, `${points[0].values[key]}`);
  }
  // Rivals come first, and the smallest budget does not change with the budget.
  const telling = quantities.filter(({ featured, predicted }) =>
    featured && (against !== "budget" || predicted !== "min_budget"));
  const plot = telling.find(({ list }) => list === "compare") ?? telling[0];
  return { plot, log: startsLogarithmic(plot), hidden: new Set(), against, held };
}

/** @param {SweepView} view */
function keepInAddress({ plot, log, hidden, against, held }) {
  const fields = new URLSearchParams([
    ["plot", plotName(plot)], ["scale", log ? "log" : "linear"], ["against", against],
    ...[...held].map(([key, value]) => [`hold.${key}`, value]),
    ...[...hidden].map((name) => ["hide", name]),
  ]);
  history.replaceState(null, "", `#${fields}`);
}

/**
 * The address may be that of another sweep, which lay here before.
 * @param {SweepFindings} sweep @param {Quantity[]} quantities
 * @returns {SweepView}
 */
function viewInAddress(sweep, quantities) {
  const fields = new URLSearchParams(location.hash.slice(1));
  const plot = quantities.find((one) => plotName(one) === fields.get("plot"));
  const against = sweep.keys.find((key) => key === fields.get("against"));
  if (!plot || !against) return firstView(sweep, quantities);
  const held = new Map();
  for (const key of sweep.keys.filter((one) => one !== against)) {
    const value = fields.get(`hold.${key}`);
    if (sweep.points.some(({ values }) => `${values[key]}` === value)) held.set(key, value);
  }
  const hidden = new Set(fields.getAll("hide"));
  return { plot, log: fields.get("scale") === "log", hidden, against, held };
}
