// A sweep: each finding against the first varied key, with a line for each setting of the others.
"use strict";

// More lines than this make a legend taller than its chart. The pointer still names them.
const MOST_LINES_IN_LEGEND = 14;

/**
 * The points that differ only in the first key, by the values of the other keys.
 * @param {SweepFindings} sweep
 */
function slices(sweep) {
  /** @type {Map<string, SweepPoint[]>} */
  const found = new Map();
  for (const point of sweep.points) {
    const name = sweep.keys.slice(1).map((key) => `${key} = ${point.values[key]}`).join(", ");
    if (!found.has(name)) found.set(name, []);
    found.get(name)?.push(point);
  }
  return [...found];
}

/**
 * @param {SweepFindings} sweep
 * @param {string} unit
 * @param {Curve[]} curves
 * @param {object} scale Settings of the upright axis.
 * @param {ChartPlugin[]} plugins
 */
function sweepChart(sweep, unit, curves, scale = { beginAtZero: true }, plugins = []) {
  const key = sweep.keys[0];
  const numeric = sweep.points.every((point) => typeof point.values[key] === "number");
  /** @param {SweepPoint[]} points @param {Reading} read */
  const trace = (points, read) => {
    const data = points.map((point) => ({ x: point.values[key], y: read(point) ?? null }));
    return numeric
      ? data.sort((a, b) => Number(a.x) - Number(b.x))
      : data.map(({ x, y }) => ({ x: String(x), y }));
  };

  const lines = slices(sweep).flatMap(([slice, points]) =>
    curves.map((curve) => {
      const names = slice && curves.length === 1 ? [slice] : [curve.name, slice];
      return { curve, points, label: names.filter(Boolean).join(", ") };
    }));
  const datasets = lines.flatMap(({ curve, points, label }, index) => {
    const colour = seriesColour(index);
    const style = { label, borderColor: colour, backgroundColor: colour, borderWidth: 2, clip: 8 };
    return [
      curve.line && { ...style, data: trace(points, curve.line), pointRadius: 1.5 },
      curve.dots && {
        ...style, label: `${label} (measured)`, data: trace(points, curve.dots),
        showLine: !curve.line, pointRadius: 4.5, pointBackgroundColor: "transparent",
        unlisted: Boolean(curve.line),
      },
    ].flatMap((dataset) => dataset ?? []);
  });
  /** @param {any} item @param {any} data */
  const listed = (item, data) => !data.datasets[item.datasetIndex].unlisted;
  return chart(`${unit} against ${key}`, {
    type: "line",
    data: { datasets },
    options: {
      scales: {
        x: axis(key, numeric ? {} : { type: "category", offset: true }),
        y: axis(unit, scale),
      },
      plugins: {
        legend: {
          display: lines.length > 1 && lines.length <= MOST_LINES_IN_LEGEND,
          labels: { filter: listed },
        },
      },
    },
    plugins,
  }, 320);
}

/**
 * A dashed line at a setting, if all points have the same one.
 * @param {SweepFindings} sweep
 * @param {"budget" | "promise"} setting
 */
function sharedLimit(sweep, setting) {
  const value = sweep.points[0][setting];
  const shared = sweep.points.every((point) => point[setting] === value);
  return shared ? [limitLine("y", value, setting)] : [];
}

/** @param {SweepFindings} sweep */
function shareScale(sweep) {
  return { max: 1, suggestedMin: sweep.points[0].promise, ticks: { callback: exactPercent } };
}

/** @param {SweepFindings} sweep */
function budgetSweep(sweep) {
  /** @type {Curve[]} */
  const curves = [{ name: "as planned", line: (point) => point.min_budget }];
  if (sweep.keys.length === 1) {
    curves.push({ name: "with no margin", line: (point) => point.min_budget_at_promise });
  }
  const scale = { beginAtZero: true, suggestedMax: sweep.points[0].budget };
  return card("Smallest budget", "The slots a segment needs to keep every promise.",
    sweepChart(sweep, "slots", curves, scale, sharedLimit(sweep, "budget")));
}

/** @param {SweepFindings} sweep */
function successSweep(sweep) {
  const curves = sweep.points[0].groups.map(({ name }, index) => /** @type {Curve} */ ({
    name,
    line: (point) => point.groups[index]?.predicted,
    dots: (point) => point.groups[index]?.measured,
  }));
  return card("Success", "How often each group's phones reach their target layer.",
    sweepChart(sweep, "share", curves, shareScale(sweep), sharedLimit(sweep, "promise")));
}

/** @param {SweepFindings} sweep */
function bitrateSweep(sweep) {
  return card("Mean bitrate", "What all phones get, at the scenario's budget.",
    sweepChart(sweep, "kbit/s", [{
      name: "mean", line: (point) => point.mean_kbps, dots: (point) => point.measured_mean_kbps,
    }]));
}

/** @param {SweepFindings} sweep */
function workSweep(sweep) {
  return card("Decoding work", "Packets multiplied and added, by one phone in one segment.",
    sweepChart(sweep, "multiply-adds", [{
      name: "work", line: (point) => point.mean_multiply_adds,
    }]));
}

/** @param {SweepFindings} sweep */
function cpuSweep(sweep) {
  return card("CPU", "All of the simulation's time on this machine, for each phone and segment.",
    sweepChart(sweep, "microseconds", [{ name: "CPU", dots: (point) => point.measured_cpu_us }]));
}

/**
 * Nothing unless the sweep was made with --compare.
 * @param {SweepFindings} sweep
 */
function rivalCards(sweep) {
  const rivals = sweep.points[0].compare;
  if (!rivals) return [];
  /** @param {"min_budget" | "mean_kbps" | "worst_success"} field @returns {Curve[]} */
  const curves = (field) =>
    rivals.map(({ name }, index) => ({ name, line: (point) => point.compare?.[index][field] }));
  return [
    card("Rivals: smallest budget", "The slots that each way of sending says it needs.",
      sweepChart(sweep, "slots", curves("min_budget"))),
    card("Rivals: mean bitrate", "At the scenario's budget. Layering is taken to cost no bitrate.",
      sweepChart(sweep, "kbit/s", curves("mean_kbps"))),
    card("Rivals: worst phone", "Its chance of the quality promised to its group.",
      sweepChart(sweep, "share", curves("worst_success"), shareScale(sweep),
        sharedLimit(sweep, "promise"))),
  ];
}

/** @param {SweepFindings} sweep */
function pointsTable(sweep) {
  const rows = sweep.points.map((point) => [
    ...sweep.keys.map((key) => String(point.values[key])),
    point.feasible ? "yes" : element("span.bad", "no"),
    point.limiting_group,
    point.min_budget === null ? "none" : commas(point.min_budget),
    point.layers.map((layer) => layer.packets).join(" + "),
    commas(point.mean_kbps),
    ...(point.verdict ? [point.verdict] : []),
  ]);
  const headings = [...sweep.keys, "Feasible", "Limiting group", "Smallest budget", "Packets",
    "kbit/s", ...(sweep.points[0].verdict ? ["Verdict"] : [])];
  return card("Points", "sweep.csv has these and all other figures.",
    table(headings, rows, sweep.keys.length + 2));
}

/** @param {SweepFindings} sweep */
function sweepMain(sweep) {
  const measured = sweep.points[0].verdict !== undefined;
  const feasible = sweep.points.filter((point) => point.feasible).length;
  const charts = [budgetSweep, successSweep, bitrateSweep, workSweep];
  if (measured) charts.push(cpuSweep);
  show(
    element("header",
      element("h1", sweep.name),
      element("p", `A sweep of ${sweep.keys.join(" and ")}. Feasible points: ${feasible} of ` +
        `${sweep.points.length}. Lines are predicted${measured ? ", and rings measured" : ""}.`)),
    ...[...rivalCards(sweep), ...charts.map((draw) => draw(sweep))].map(half),
    pointsTable(sweep),
  );
}
