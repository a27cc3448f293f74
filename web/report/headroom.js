// How much worse the channels could be. Limits are rounded down.
"use strict";

/** @param {Headroom} headroom */
function lossLimit({ loss, loss_now: [best] }) {
  if (loss === null) return NOTHING;
  return element(loss <= best ? "span.bad" : "span", loss > 0 ? percent(loss, 1) : "none");
}

/** @param {Headroom} headroom */
function fadeLimit({ loss, fades, burst_ms: length, longest_fades_tried: longest }) {
  if (fades === 0 || length === 0) return element("span.bad", "none");
  if (fades === null && length === null) return loss === null ? NOTHING : "all that were tried";
  if (fades !== null && fades >= longest) return `${longest}× or more`;
  const tenths = (/** @type {number} */ value) => Math.floor(value * 10) / 10;
  const time = length === null ? [] : [milliseconds((length < 100 ? tenths : Math.floor)(length))];
  const factor = fades === null ? [] : [`${tenths(fades).toFixed(1)}×`];
  return element((fades ?? 1) < 1 ? "span.bad" : "span", [...time, ...factor].join(", "));
}

/** @param {Headroom} headroom */
function sinrLimit({ sinr_db: fall, no_sinr_will_do: hopeless }) {
  if (fall === null) return hopeless ? element("span.bad", "none") : NOTHING;
  return element(fall < 0 ? "span.bad" : "span", `${fall.toFixed(1)}\u00a0dB`);
}

/** @param {RunReport} report */
function videoHeadroomLine(report) {
  const { peaks, promise } = report;
  if (!peaks?.video_headroom) return "";
  const { video_headroom: factor, most_video_headroom: most } = peaks;
  return element("p", runEvents(report).length > 0 ? "Without events, and under" : "Under",
    " this plan, the planner expects every group to keep " +
      `${exactPercent(promise)} with the video at up to `,
    element(factor < 1 ? "strong.bad" : "strong",
      factor < most ? `${(Math.floor(factor * 100) / 100).toFixed(2)}×` : `${most}× or more`),
    " its size.");
}

/** @param {RunReport} report */
function headroomCard(report) {
  if (!report.plan) return "";
  const sinr = report.groups.some((group) => group.has_sinr);
  return half(card("What the plan would survive",
    [`A group keeps ${exactPercent(report.promise)} up to this `, term("loss"), " for all its " +
      "phones, or up to ", term("fade", "fades"), " this long. × compares them with its own. " +
      (sinr ? "Both come on top of what the SINR loses, which may fall instead. " : "") +
      `Predicted for ${report.peaks ? "the whole run" : `segment ${report.plan.segment}`}` +
      `${runEvents(report).length > 0 ? ", with the events left out" : ""}.`],
    table(["Group", "Loss now", "Loss up to", "Or fades up to",
      ...(sinr ? ["Or SINR down by"] : [])],
      report.groups.flatMap(({ name, headroom }) => (headroom ? [[
        named(name),
        [...new Set(headroom.loss_now.map((loss) => `${figure(100 * loss)}%`))].join(" – "),
        lossLimit(headroom),
        fadeLimit(headroom),
        ...(sinr ? [sinrLimit(headroom)] : []),
      ]] : []))),
    videoHeadroomLine(report)));
}
