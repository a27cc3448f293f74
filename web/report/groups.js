// The report's cards about groups and phones.
"use strict";

/** @param {RunReport} report @param {string} name */
function groupKey(report, name) {
  return keyed(name, seriesColour(report.groups.findIndex((group) => group.name === name)));
}

/**
 * A chart cannot wrap a long name, as a table does.
 * @param {string} name
 */
function shortened(name) {
  const letters = [...name];
  return letters.length > 28 ? `${letters.slice(0, 27).join("")}…` : name;
}

/**
 * A longer legend would crowd out its chart. The first table has every group's colour.
 * @param {RunReport} report
 */
function groupsFitLegend(report) {
  return report.groups.length <= 12;
}

/**
 * An axis on which each further nine of 90%, 99% and 99.9% is one step, and 100% is the last.
 * @param {RunReport} report
 */
function ninesAxis(report) {
  const nines = (/** @type {number} */ share) => -Math.log10(1 - share);
  const shares = report.groups.flatMap(({ share }) => (share !== null && share < 1 ? [share] : []));
  const known = [report.promise, ...shares].map(nines);
  const last = Math.max(4, Math.floor(Math.max(...known)) + 2);
  const markOf = (/** @type {number} */ step) => exactPercent(step < last ? 1 - 10 ** -step : 1);
  return {
    place: (/** @type {number} */ share) => (share < 1 ? Math.min(nines(share), last - 0.5) : last),
    scale: axis("", {
      min: Math.max(0, Math.ceil(Math.min(...known)) - 1),
      max: last,
      ticks: { stepSize: 1, callback: markOf },
    }),
  };
}

/** @param {RunReport} report */
function promiseChart(report) {
  const { place, scale } = ninesAxis(report);
  const colours = report.groups.map((_, index) => seriesColour(index));
  /** @param {string} label @param {"share" | "predicted"} key @param {object} style */
  const marks = (label, key, style) => ({
    label,
    type: "line",
    showLine: false,
    clip: false,
    shares: report.groups.map((group) => [group[key]]),
    data: report.groups.map(({ [key]: share }) => (share === null ? null : place(share))),
    ...style,
  });
  const ink = themeColour("ink");
  const datasets = [
    marks("Predicted", "predicted", { pointStyle: "crossRot", pointRadius: 6, borderColor: ink }),
    marks("Reached", "share", { pointRadius: 6, backgroundColor: colours }),
    {
      label: "95% interval",
      shares: report.groups.map((group) => group.confidence_interval ?? []),
      data: report.groups.map((group) => group.confidence_interval?.map(place) ?? null),
      backgroundColor: colours.map((colour) => `${colour}55`),
      barThickness: 12,
    },
  ];
  const label = (/** @type {any} */ { dataset, dataIndex }) =>
    `${dataset.label}: ${dataset.shares[dataIndex].map(percent).join(" – ")}`;
  return chart("Each group's share against the promise", {
    type: "bar",
    data: { labels: report.groups.map(({ name }) => shortened(name)), datasets },
    options: {
      indexAxis: "y",
      scales: { x: scale, y: { grid: { display: false }, ticks: { autoSkip: false } } },
      plugins: {
        legend: { labels: { usePointStyle: true } },
        tooltip: { mode: "index", axis: "y", intersect: false, callbacks: { label } },
      },
    },
    plugins: [limitLine("x", place(report.promise), "promise")],
  }, 85 + 28 * report.groups.length);
}

/** @param {RunReport} report @param {GroupResult} group @returns {Content[][]} */
function groupRows(report, group) {
  /** @param {Counts & {phones: number}} counts */
  const sizes = ({ phones, present, reached }) =>
    [`layer ${group.target_layer}`, ...[phones, present, present - reached].map(commas)];
  const tone = (group.share ?? 1) < report.promise ? "bad" : "good";
  const rest = group.outside_coverage;
  const judged = [
    groupKey(report, group.name),
    ...sizes(group),
    element(`strong.${tone}`, percent(group.share)),
    group.confidence_interval?.map(percent).join(" – ") ?? "–",
    ...[group.predicted, group.worst_seats.share, group.share_of_scheduled].map(percent),
  ];
  if (!rest?.phones) return [judged];
  const name = element("span.quiet", "outside its coverage");
  const ofScheduled = percent(rest.share_of_scheduled);
  return [judged, [name, ...sizes(rest), percent(rest.share), "", "", "", ofScheduled]];
}

/** @param {RunReport} report */
function promiseCard(report) {
  return card(
    "Each group against its promise",
    "An outcome is one phone in one segment, and counts if the phone was present. The worst " +
      "seats are the tenth of a group that loses most.",
    promiseChart(report),
    table(
      ["Group", "Target", "Phones", "Present", "Missed", "Reached", "95% interval", "Predicted",
        "Worst seats", "Of scheduled"],
      report.groups.flatMap((group) => groupRows(report, group)),
    ),
  );
}

/** @param {RunReport} report */
function qualityCard(report) {
  /** @param {{mean_loss: number, mean_kbps: number}} point */
  const placed = (point) => ({ x: point.mean_loss, y: point.mean_kbps, band: point });
  const measured = report.groups.map(({ name, bands, outside_coverage: rest }, index) => ({
    label: shortened(name),
    data: [...bands, ...(rest?.present ? [rest] : [])].map(placed),
    borderColor: seriesColour(index),
    backgroundColor: seriesColour(index),
  }));
  const predicted = report.groups.flatMap(({ curve }, index) => (curve?.length ? [{
    data: curve.map(placed),
    showLine: true,
    cubicInterpolationMode: "monotone",
    borderColor: `${seriesColour(index)}aa`,
    borderWidth: 1.5,
    pointRadius: 0,
    pointHitRadius: 0,
  }] : []));
  const isMeasured = (/** @type {any} */ { datasetIndex }) => datasetIndex < measured.length;
  const label = (/** @type {{raw: {band: Band}}} */ { raw: { band } }) =>
    `${commas(band.phones)} phones at ${percent(band.mean_loss)} loss: ` +
    `${commas(band.mean_kbps)} kbit/s, ${percent(band.share)} on target`;
  return half(card(
    "Quality against loss rate",
    "Each dot is the mean bitrate that a tenth of a group verified." +
      (predicted.length > 0 ? " The lines predict it at any loss, under that group's fades." : ""),
    chart("Mean bitrate against mean loss", {
      type: "scatter",
      data: { datasets: [...measured, ...predicted] },
      options: {
        clip: false,
        scales: {
          x: axis("Mean loss", { beginAtZero: true, ticks: { callback: exactPercent } }),
          y: axis("kbit/s", { beginAtZero: true }),
        },
        plugins: {
          legend: { display: groupsFitLegend(report), labels: { filter: isMeasured } },
          tooltip: { filter: isMeasured, callbacks: { label } },
        },
      },
    }, 310),
  ));
}

/** @type {Record<string, string>} */
const MEANINGS = {
  none: "Every layer was verified.",
  loss: "Too few packets got through.",
  rank: "Enough packets, but dependent ones.",
  failed: "Verification or the receiver failed.",
  missed: "The deadline passed.",
  feed: "The simulator dropped packets.",
  off_air: "No tower sent the packets.",
  down: "Absent: killed from outside.",
  paused: "Absent: the process stood still.",
  cut_off: "Absent: its host had no network.",
  unreported: "No report has arrived.",
  written_off: "Never reported, so not reached.",
};

/** @param {RunReport} report */
function causesCard(report) {
  const { causes, absences, unreported, written_off } = report;
  const counts = Object.entries({ ...causes, ...absences, unreported, written_off })
    .filter(([, count]) => count > 0);
  const all = report.phones * report.segments_judged;
  return half(card(
    "Causes",
    "Why phones got no higher. One that stops short of the top layer may still have reached its " +
      "own target.",
    table(
      ["Cause", "Meaning", "Outcomes", "Share"],
      counts.map(([name, count]) => [name, MEANINGS[name], commas(count), percent(count / all)]),
      2,
    ),
  ));
}

/**
 * @param {RunReport} report
 * @param {JudgedPhone[]} phones
 * @param {string[]} headings
 * @param {(phone: JudgedPhone) => string[]} cells
 */
function phoneTable(report, phones, headings, cells) {
  if (phones.length === 0) return element("p", "No phone missed its target.");
  const rows = phones.map((one) =>
    [groupKey(report, one.group), `${one.phone}`, percent(one.mean_loss), ...cells(one)]);
  return table(["Group", "Phone", "Mean loss", ...headings], rows);
}

/** @param {RunReport} report */
function worstPhonesCard(report) {
  return half(card(
    "The worst phones",
    "Those that reached their target least often.",
    phoneTable(report, report.worst_phones, ["Segments", "Reached"], ({ reached, present }) =>
      [`${commas(reached)} of ${commas(present)}`, percent(reached / present)]),
  ));
}

/** @param {RunReport} report */
function longestMissesCard(report) {
  return half(card(
    "The longest runs of missed segments",
    "Replay one with: layercast explain DIR --phone N --segment N",
    phoneTable(report, report.longest_misses, ["From segment", "In a row"], ({ longest_miss }) =>
      [`${longest_miss.first_segment}`, commas(longest_miss.segments)]),
  ));
}
