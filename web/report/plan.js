// The report's cards about the plan.
"use strict";

/** @param {LayerPlan} layer */
function codeName({ copies, density, field }) {
  const source = ["coded only", "source once", "source twice"][copies] ?? `source ${copies} times`;
  const repair = density < 1 ? `density ${Number(density.toPrecision(2))}` : "dense";
  return `${source}, ${repair}, GF(${field})`;
}

/** @param {SegmentPlan} plan */
function scheduleChart({ layers, schedule }) {
  /** @param {number} layer 0 for the idle slots. */
  const part = (layer) => ({
    label: layer > 0 ? `Layer ${layer}` : "Idle",
    backgroundColor: layer > 0 ? layerColour(layer, layers.length) : themeColour("idle"),
    data: schedule.map((slots, index) => ({
      x: (index + 0.5) / schedule.length,
      y: slots[layer] / slots.reduce((sum, count) => sum + count),
    })),
  });
  const ticks = { callback: exactPercent, stepSize: 0.25 };
  const shares = { stacked: true, min: 0, max: 1, ticks };
  return chart("Which layers fill each part of the segment", {
    type: "bar",
    data: { datasets: [...layers.map((_, index) => part(index + 1)), part(0)] },
    options: {
      events: [],
      datasets: { bar: { barPercentage: 1, categoryPercentage: 1 } },
      scales: {
        x: axis("Through the segment", { ...shares, offset: false, grid: { display: false } }),
        y: axis("Slots", shares),
      },
      plugins: { legend: { display: false } },
    },
  }, 170);
}

/** @param {RunReport} report */
function allocationCard({ plan }) {
  const title = "The allocation";
  if (!plan) return half(card(title, "No plan is stored."));
  return half(card(
    title,
    `How segment ${plan.segment}, which has the most source packets, spends its ` +
      `${commas(plan.budget)} slots.`,
    scheduleChart(plan),
    table(["Layer", "Code", "Source", "Sent", "Of budget"], plan.layers.map((layer, index) => [
      keyed(`${index + 1}`, layerColour(index + 1, plan.layers.length)),
      codeName(layer),
      commas(layer.source_packets),
      commas(layer.packets),
      percent(layer.packets / plan.budget),
    ]), 2),
  ));
}

/** @param {Headroom} headroom */
function headroomCells({ worst_loss, loss, fades, longest_fades_tried }) {
  const none = () => element("span.bad", "no more");
  const tenths = (/** @type {number} */ value) => (Math.floor(value * 10) / 10).toFixed(1);
  const longer = (/** @type {number} */ factor) =>
    factor >= longest_fades_tried ? `${longest_fades_tried}× or more` : `${tenths(factor)}×`;
  return [
    `${(worst_loss * 100).toFixed(1)}%`,
    loss === null ? "–" : loss > 0 ? `${tenths((worst_loss + loss) * 100)}%` : none(),
    fades === null ? "–" : fades > 1 ? longer(fades) : none(),
  ];
}

/** @param {RunReport} report */
function headroomCard(report) {
  const title = "What the plan would survive";
  if (!report.plan) return half(card(title, "No plan is stored."));
  return half(card(
    title,
    `How much more loss, or how much longer fades, each group's worst phone could meet and still ` +
      `keep ${exactPercent(report.promise)}. Predicted for segment ${report.plan.segment}.`,
    table(
      ["Group", "Worst loss", "Loss up to", "Or fades up to"],
      report.groups.flatMap(({ name, headroom }) =>
        (headroom ? [[groupKey(report, name), ...headroomCells(headroom)]] : [])),
    ),
  ));
}
