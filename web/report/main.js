// The report: the verdict first, and then what shows it. A live one keeps itself current.
"use strict";

/** @param {RunReport} report */
function keyFigures(report) {
  const judged = report.live ? `${commas(report.segments_judged)} of ` : "";
  const figures = {
    Phones: commas(report.phones),
    Segments: judged + commas(report.segments),
    "Mean bitrate": `${commas(report.mean_kbps)} kbit/s`,
    ...(report.simulated ? {} : {
      Hosts: commas(report.hosts),
      Absent: percent(report.absent_share),
      Restarts: commas(report.restarts),
    }),
    "Phones per process": commas(report.phones_per_process),
    [report.kernel ? `CPU, ${report.kernel} kernel` : "CPU"]: `${report.cpu_seconds.toFixed(1)} s`,
  };
  return element("dl.figures", ...Object.entries(figures).map(([name, value]) =>
    element("div", element("dt", name), element("dd", value))));
}

/** @param {RunReport} report @returns {Content[]} */
function explanation(report) {
  const promise = `its target layer in at least ${exactPercent(report.promise)} of its outcomes`;
  if (report.live) return [element("p", `Each group must reach ${promise}. So far:`)];
  return [
    report.verdict === "kept"
      ? element("p", `Every group reached ${promise}.`)
      : element("ul", ...report.reasons.map((reason) => element("li", reason))),
    ...report.notes.map((note) => element("p.quiet", note)),
  ];
}

/** @param {RunReport} report */
function showReport(report) {
  const badge = element("span.badge", report.live ? "on air" : report.verdict);
  show(
    element(
      `header.${report.live ? "live" : report.verdict}`,
      element("h1", badge, report.name),
      ...explanation(report),
      keyFigures(report),
    ),
    promiseCard(report),
    timelineCard(report),
    qualityCard(report),
    allocationCard(report),
    causesCard(report),
    headroomCard(report),
    worstPhonesCard(report),
    longestMissesCard(report),
    deadlineCard(report),
  );
}

/** @param {RunReport} report */
function reportMain(report) {
  showReport(report);
  if (report.live) followRun(showReport);
}
