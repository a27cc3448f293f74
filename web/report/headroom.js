// How much worse the channels could be.
"use strict";

/** @param {Headroom} headroom */
function headroomCells({ worst_loss, loss, fades, longest_fades_tried }) {
  const none = () => element("span.bad", "no more");
  const tenths = (/** @type {number} */ value) => (Math.floor(value * 10) / 10).toFixed(1);
  const longer = (/** @type {number} */ factor) =>
    factor >= longest_fades_tried ? `${longest_fades_tried}× or more` : `${tenths(factor)}×`;
  return [
    `${(worst_loss * 100).toFixed(1)}%`,
    loss === null ? NOTHING : loss > 0 ? `${tenths((worst_loss + loss) * 100)}%` : none(),
    fades === null ? NOTHING : fades > 1 ? longer(fades) : none(),
  ];
}

/** @param {RunReport} report */
function headroomCard(report) {
  if (!report.plan) return "";
  return half(card("What the plan would survive",
    ["How much ", term("loss"), ", or how long ", term("fade", "fades"), ", each group's worst " +
      `phone could meet and still keep ${exactPercent(report.promise)}. Predicted for segment ` +
      `${report.plan.segment}.`],
    table(["Group", "Worst loss", "Loss up to", "Or fades up to"],
      report.groups.flatMap(({ name, headroom }) =>
        (headroom ? [[named(name), ...headroomCells(headroom)]] : [])))));
}
