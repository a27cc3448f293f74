// One segment's plan: each layer's packets, code and mode.
"use strict";

/** @param {LayerPlan} layer */
function codeName({ copies, density, field, groups, weight, globals }) {
  const source = ["no source packets", "", "source twice"][copies] ?? `source ${copies} times`;
  const repair = weight > 0 ? `XOR rows of ${weight} and ${counted(globals, "dense row")}`
    : groups > 1 ? `${groups} groups and ${counted(globals, "global row")}`
    : density < 1 ? `sparse, density ${Number(density.toPrecision(2))}` : "dense";
  return [repair, source, field === 2 ? "XOR only" : ""].filter(Boolean).join(", ");
}

/** @param {LayerPlan} layer */
function isSent({ packets, source_packets }) {
  return packets >= source_packets;
}

/**
 * What the page calls the plan's layer of this index, and its colour.
 * @param {SegmentPlan} plan @param {number} index
 */
function layerKey({ layers }, index) {
  const { stream } = layers[index];
  const number = stream?.layer ?? index + 1;
  const most = Math.max(...layers.map((layer, at) => layer.stream?.layer ?? at + 1));
  return { name: stream?.name ?? inRunTerms("Layer"), number, fill: layerColour(number, most) };
}

/** @param {SegmentPlan} plan @param {number} index */
function layerCell(plan, index) {
  const { name, number, fill } = layerKey(plan, index);
  return keyed(`${name}\u00a0${number}`, fill);
}

/**
 * @param {SegmentPlan} plan
 * @param {boolean} renditions
 */
function layerTable(plan, renditions) {
  const { layers, budget } = plan;
  const noun = inRunTerms("Layer");
  const modes = layers.some(({ mode }) => mode !== null);
  let below = 0;
  return table(
    [noun, ...(modes ? [term("mode", "Mode")] : []), term("code", "Code"),
      renditions ? "Video" : "Video up to here", "Source packets", "Packets sent", "Of the budget"],
    layers.map((layer, index) => {
      const sentAs = layer.packets > 0 ? codeName(layer) : "empty";
      if (layer.stream?.layer === 1) below = 0;
      return [
        layerCell(plan, index),
        ...(modes ? [layer.packets > 0
          ? named(`${layer.mode}, ${counted(layer.packet_bytes, "byte")}`) : ""] : []),
        isSent(layer) ? sentAs : element("span.warning", "not sent"),
        kbps((layer.stream?.renditions ?? renditions) ? layer.kbps : (below += layer.kbps)),
        commas(layer.source_packets),
        commas(layer.packets),
        percent(layer.packets * plan.packet_slots / budget),
      ];
    }), modes ? 3 : 2);
}

/** @param {RunReport} report */
function planCard(report) {
  const { plan } = report;
  if (!plan) return "";
  const rate = (/** @type {LayerPlan[]} */ layers) => d3.sum(layers.map((layer) => layer.kbps));
  const [sent, whole] = [rate(plan.layers.filter(isSent)), rate(plan.layers)];
  return card("The plan",
    [`How segment ${plan.segment}, which has the most source packets, spends its ` +
      `${commas(plan.budget)} `, term("slot", "slots"), " on " +
      (sent < whole ? `${figure(sent)} of the video's ${kbps(whole)}` : `${kbps(whole)} of video`) +
      ". Source packets are the video itself, and the rest are ",
    term("repair packet", "repair packets"), ".",
    plan.packet_slots > 1 ? ` Each packet spans ${plan.packet_slots} slots.` : ""],
    layerTable(plan, report.renditions),
    ...scheduleParts(report, plan));
}
