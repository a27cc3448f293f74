// The report: the verdict first, and then what shows it.
"use strict";

/** @param {RunReport} report */
function showReport(report) {
  document.title = `${report.name}: ${stateOf(report)}`;
  chooseTerms(report);
  if (report.segments_judged === 0) {
    return show(reportHeader(report), faultsCard(report), termsCard());
  }
  show(
    reportHeader(report),
    promiseCard(report),
    timelineCard(report),
    faultsCard(report),
    eventsCard(report),
    viewerCard(report),
    peaksCard(report),
    streamsCard(report),
    planCard(report),
    qualityCard(report, true),
    qualityCard(report, false),
    headroomCard(report),
    countsCard(report),
    causesCard(report),
    ...phoneCards(report),
    machinesCard(report),
    termsCard(),
  );
}

/** @param {RunReport} report */
function reportMain(report) {
  findDirectory(report);
  showReport(report);
  if (!isFinal(report)) followRun(report, showReport);
}
