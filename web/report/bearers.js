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

/**
 * A range, where groups differ.
 * @param {number[]} levels In dB.
 */
function sinrText(levels) {
  if (levels.length === 0) return NOTHING;
  const ends = [Math.min(...levels), Math.max(...levels)].map((level) => level.toFixed(1));
  return `${[...new Set(ends)].join(" to ")}\u00a0dB`;
}

/** @param {RunReport} report */
function bearerParts({ carrier, peaks, plan, renditions }) {
  const seats = peaks?.seats ?? [];
  if (!plan || (!carrier && seats.length === 0)) return [];
  const noun = renditions ? "Rendition" : "Layer";
  return [
    table([noun, term("mode", "Mode"), term("FEC overhead"),
      ...(seats.length > 0 ? ["Seats", term("SINR", "From SINR")] : [])],
      plan.layers.map((layer, index) => [
        layerCell(plan, index),
        layer.mode === null || layer.packets === 0 ? NOTHING : named(layer.mode),
        layer.fec_overhead === null ? "not sent" : roundedPercent(layer.fec_overhead),
        ...(seats.length > 0 ? [percent(seats[index].share, 1), sinrText(seats[index].weakest_db)]
          : []),
      ]), 2),
    element("p.quiet", "These are the plan's figures for the budget that this run had. ",
      peaks?.needs ? `The overhead is that of segment ${plan.segment}. ` : "",
      seats.length === 0 ? "" : "Seats is the planner's estimate of how many of those with an " +
        `SINR keep that ${noun.toLowerCase()} as often as promised, covered or not. The SINR is ` +
        "that of the weakest such seat, which may differ from group to group."),
  ];
}
