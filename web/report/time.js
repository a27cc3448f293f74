// The report's cards that follow the run through time.
"use strict";

/**
 * Pale for the base and deep for the top.
 * @param {number} layer
 * @param {number} layers
 */
function layerColour(layer, layers) {
  const height = layers > 1 ? (layer - 1) / (layers - 1) : 1;
  return `hsl(${165 + 50 * height}, ${45 + 15 * height}%, ${76 - 40 * height}%)`;
}

// More faults than this would hide the chart behind their lines and labels.
const MOST_LABELLED_FAULTS = 12;

/** @param {RunReport} report @param {number} seconds */
function segmentAt(report, seconds) {
  return (seconds * 1000) / report.segment_ms;
}

/**
 * Marks above a chart when each fault struck and how long it lasted.
 * @param {RunReport} report
 * @returns {ChartPlugin}
 */
function faultMarks(report) {
  const events = [...report.events].sort((one, other) => one.at_s - other.at_s);
  return {
    id: "faults",
    afterDatasetsDraw({ ctx, chartArea: area, scales }) {
      const place = (/** @type {number} */ seconds) =>
        Math.min(scales.x.getPixelForValue(segmentAt(report, seconds)), area.right);
      let free = area.left;
      ctx.save();
      ctx.fillStyle = themeColour("warning");
      ctx.textBaseline = "bottom";
      for (const { at_s, for_s, node, what } of events) {
        const left = place(at_s);
        if (left < area.left || left >= area.right) continue;
        ctx.fillRect(left, area.top - 6, Math.max(place(at_s + for_s) - left, 1.5), 5);
        if (events.length > MOST_LABELLED_FAULTS) continue;
        ctx.fillRect(left, area.top - 1, 1, area.bottom - area.top);
        const label = `${node} ${what}`;
        const width = ctx.measureText(label).width;
        if (left < free || left + width > area.right) continue;
        ctx.fillText(label, left, area.top - 6);
        free = left + width + 10;
      }
      ctx.restore();
    },
  };
}

/** @param {RunReport} report @param {Stretch} stretch */
function faultsDuring(report, { first_segment: first, segments }) {
  return report.events
    .filter(({ at_s }) => segmentAt(report, at_s) < first + segments)
    .filter(({ at_s, for_s }) => segmentAt(report, at_s + for_s) >= first)
    .map(({ node, what }) => `${node} ${what}`)
    .slice(0, MOST_LABELLED_FAULTS);
}

/**
 * One step for each stretch of the timeline.
 * @param {RunReport} report
 * @param {string} label
 * @param {string} colour
 * @param {(stretch: Stretch) => number | null} value
 * @param {(value: number) => string} format
 */
function steps(report, label, colour, value, format = percent) {
  const data = report.timeline.flatMap((stretch) =>
    [0, stretch.segments].map((offset) =>
      ({ x: stretch.first_segment + offset, y: value(stretch), stretch })));
  const describe = (/** @type {Stretch} */ stretch) => format(value(stretch) ?? 0);
  return { label, data, describe, borderColor: colour, backgroundColor: colour, borderWidth: 1.5 };
}

/**
 * @param {RunReport} report
 * @param {{label: string, datasets: object[], y: object, legend?: object, limit?: ChartPlugin,
 *          height: number}} drawing
 */
function timeChart(report, { label, datasets, y, legend = {}, limit, height }) {
  const title = (/** @type {{raw: {stretch: Stretch}}[]} */ [{ raw: { stretch } }]) => {
    const { first_segment: first, segments } = stretch;
    return segments > 1 ? `Segments ${first}–${first + segments - 1}` : `Segment ${first}`;
  };
  const describe = (/** @type {any} */ { dataset, raw }) =>
    `${dataset.label}: ${dataset.describe(raw.stretch)}`;
  const footer = (/** @type {any} */ [{ raw }]) => faultsDuring(report, raw.stretch);
  // Charts above one another line up if their axes are equally wide.
  const afterFit = (/** @type {{width: number}} */ scale) => (scale.width = 80);
  return chart(label, {
    type: "line",
    data: { datasets },
    options: {
      elements: { point: { radius: 0 } },
      interaction: { mode: "index", intersect: false },
      scales: {
        x: axis("Segment", { min: 0, max: report.segments, ticks: { precision: 0 } }),
        y: { ...y, afterFit },
      },
      plugins: { legend, tooltip: { callbacks: { title, label: describe, footer } } },
    },
    plugins: [faultMarks(report), ...(limit ? [limit] : [])],
  }, height);
}

/**
 * The top layer lies at the bottom, and the axis leaves out what is only that layer all along.
 * @param {RunReport} report
 */
function layersChart(report) {
  /** @type {[label: string, colour: string, count: (stretch: Stretch) => number][]} */
  const parts = [];
  for (let layer = report.layers; layer > 0; --layer) {
    parts.push([`Layer ${layer}`, layerColour(layer, report.layers), (s) => s.layer_counts[layer]]);
  }
  parts.push(["No layer", themeColour("bad"), (s) => s.layer_counts[0]]);
  if (!report.simulated) parts.push(["Absent", themeColour("idle"), (s) => s.absent]);
  if (report.unreported) parts.push(["Unreported", themeColour("warning"), (s) => s.unreported]);

  const datasets = parts.map(([label, colour, count], index) => {
    const below = parts.slice(0, index + 1);
    const top = (/** @type {Stretch} */ s) => below.reduce((sum, part) => sum + part[2](s), 0);
    return {
      ...steps(report, label, colour, (s) => top(s) / s.scheduled),
      describe: (/** @type {Stretch} */ s) => percent(count(s) / s.scheduled),
      fill: "start",
      borderWidth: 0,
    };
  });
  const lowest = Math.min(0.999, ...datasets[0].data.map(({ y }) => y ?? 1));
  const suggestedMin = Math.max(0, lowest - (1 - lowest) / 4);
  return timeChart(report, {
    label: "The share of phones at each layer, over time",
    datasets,
    y: axis("Phones", { suggestedMin, max: 1, ticks: { callback: exactPercent } }),
    // Areas that lie on one another would mislead if one were hidden.
    legend: { onClick: null },
    height: 260,
  });
}

/** @param {RunReport} report */
function missesChart(report) {
  const allowed = 1 - report.promise;
  return timeChart(report, {
    label: "The share of each group that missed its target, over time",
    datasets: report.groups.map((group, index) =>
      steps(report, shortened(group.name), seriesColour(index), ({ groups }) => {
        const [reached, present] = groups[index];
        return present > 0 ? (present - reached) / present : null;
      })),
    y: axis("Missed target", { min: 0, suggestedMax: allowed, ticks: { callback: exactPercent } }),
    legend: { display: groupsFitLegend(report) },
    limit: limitLine("y", allowed, "allowed over the whole run"),
    height: 230,
  });
}

/** @param {RunReport} report */
function eventList(report) {
  if (report.events.length === 0) return "";
  const rows = report.events.map(({ node, what, at_s, for_s }) =>
    [node, what, `${at_s.toFixed(1)} s`, for_s > 0 ? `${for_s.toFixed(1)} s` : "–"]);
  const summary = element("summary.quiet", `Faults: ${commas(rows.length)}`);
  return element("details", summary, table(["Node", "Fault", "At", "For"], rows, 2));
}

/** @param {RunReport} report */
function timelineCard(report) {
  const stride = report.timeline[0]?.segments ?? 1;
  return card(
    "Layers over time",
    "Above, phones by the highest layer that they verified; any below the axis had the top one. " +
      "Below, how much of each group missed its target." +
      (stride > 1 ? ` Each step is ${stride} segments.` : "") +
      (report.events.length > 0 ? " Faults are marked along the top." : ""),
    layersChart(report),
    missesChart(report),
    eventList(report),
  );
}

/** @param {RunReport} report */
function deadlineCard(report) {
  const title = "Margin to the deadline";
  const { decode_ms: decodes, deadline_ms: deadline } = report;
  if (!decodes) {
    return card(title, report.simulated
      ? "A simulation has no clock. To measure the margin, rehearse with: layercast run"
      : "No phone has verified a layer.");
  }
  const ms = (/** @type {number} */ time) => `${commas(time)} ms`;
  /** @param {string} name @param {Quantiles | null} times */
  const row = (name, times) =>
    times ? [[name, ...[times.median, times.p99, times.p999, times.max].map(ms)]] : [];
  const late = report.causes.missed ?? 0;
  return card(
    title,
    `The deadline is ${ms(deadline)} after a segment's air time. ` + (late > 0
      ? `Outcomes that missed it: ${commas(late)}.`
      : `The slowest decode had ${ms(Math.max(deadline - decodes.max, 0))} to spare.`),
    timeChart(report, {
      label: "The slowest verified decode, over time",
      datasets: [steps(report, "Slowest verified decode", themeColour("accent"),
        (s) => (s.present > s.layer_counts[0] ? s.slowest_decode_ms : null), ms)],
      y: axis("ms", { min: 0, suggestedMax: deadline }),
      limit: limitLine("y", deadline, "deadline"),
      height: 230,
    }),
    table(["Time", "Median", "99%", "99.9%", "Slowest"], [
      ...row("From a segment's end to its verified decode", decodes),
      ...row("From the air to a host", report.feed_delay_ms),
      ...row("From sealing a batch to its acknowledgement", report.acknowledgement_ms),
    ]),
  );
}
