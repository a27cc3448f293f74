// What a radio engineer hands over: the spectrum, and each layer's mode, overhead and seats.
"use strict";

/** @param {number} share It may be above 1. */
function roundedPercent(share) {
  return `${(100 * share).toFixed(1)}%`;
}

/**
 * @param {RunReport} report
 * @returns {[name: string, value: string][]}
 */
function spectrumFigures({ carrier, peaks, misinformed }) {
  if (!carrier) return [];
  const text = (/** @type {Spectrum} */ { mhz, carrier_share: share }) =>
    (mhz !== null ? `${figure(mhz)}\u00a0MHz`
      : share !== null ? `${roundedPercent(share)} of the carrier` : "more than any");
  /** @type {[string, string][]} */
  const needed = peaks && !misinformed ? [["The promises need", text(peaks)]] : [];
  return [...needed, ["This run had", text(carrier)]];
}

/** @param {RunReport} report */
function bearerParts({ carrier, peaks, plan, renditions }) {
  const seats = peaks?.seat_shares ?? [];
  if (!plan || (!carrier && seats.length === 0)) return [];
  const noun = renditions ? "Rendition" : "Layer";
  return [
    table([noun, term("mode", "Mode"), "FEC overhead", ...(seats.length > 0 ? ["Seats"] : [])],
      plan.layers.map((layer, index) => [
        layerCell(plan, index),
        layer.mode === null || layer.packets === 0 ? NOTHING : named(layer.mode),
        layer.fec_overhead === null ? "not sent" : roundedPercent(layer.fec_overhead),
        ...(seats.length > 0 ? [percent(seats[index], 1)] : []),
      ]), 2),
    element("p.quiet", "These are the plan's figures for the budget that this run had. ",
      peaks?.needs ? `The overhead is that of segment ${plan.segment}. ` : "",
      seats.length === 0 ? "" : "Seats is the planner's estimate of how many of those with an " +
        `SINR keep that ${noun.toLowerCase()} as often as promised, covered or not.`),
  ];
}
