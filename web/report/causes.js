// Why phones got no higher.
"use strict";

/** @type {Record<string, [label: string, meaning: string]>} */
const CAUSES = {
  none: ["Got everything", "The phone decoded and checked the top layer."],
  not_sent: ["Not sent", "The phone got all that the plan sent. The next layer was shed."],
  loss: ["Lost over the air", "Too few packets of the next layer got through."],
  rank: ["Unlucky packets", "Enough got through, but some told the phone nothing new."],
  failed: ["Failed", "The bytes failed their check, or the phone's process did."],
  missed: ["Too late", "The deadline passed."],
  feed: ["Held up in the rehearsal's network", "The packets were sent, but the host lacked them."],
  off_air: ["No tower was sending", "The packets never went on air."],
  in_doubt: ["In doubt", "The phone missed, and nothing can tell whether it was absent."],
  down: ["Absent: down", "The phone's process or host was killed."],
  paused: ["Absent: paused", "The phone's process or host stood still."],
  cut_off: ["Absent: cut off", "The phone's host had no network."],
  gone: ["Absent: gone", "The phone's host was taken away, and did not come back with its disk."],
  unreported: ["Not reported", "No result has arrived."],
  written_off: ["Written off", "No result arrived, and it counts as a miss."],
};

/** @param {string} cause */
function causeLabel(cause) {
  return CAUSES[cause]?.[0] ?? cause;
}

/** @param {RunReport} report */
function causesCard(report) {
  const { causes, absences, unreported, written_off, not_sent } = report;
  // Stored outcomes have one cause for a layer that was lost and for one that was never sent.
  const loss = (causes.loss ?? 0) - not_sent;
  const counts = Object.entries({ none: 0, not_sent, ...causes, loss, ...absences, unreported,
    written_off }).filter(([, count]) => count > 0);
  const all = report.phones * report.segments_judged;
  return card("Why phones got no higher",
    `A phone that stops short of the top ${rung} may still have reached its own target.`,
    table(["Cause", "Meaning", "Outcomes", "Share", "Of those, below target"],
      counts.map(([cause, count]) => [
        element("span", causeLabel(cause), " ", code(cause)),
        inRunTerms(CAUSES[cause]?.[1] ?? ""),
        commas(count),
        percent(count / all),
        commas(missesBy(report.groups, cause)),
      ]), 2));
}
