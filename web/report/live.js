// Keeps the page of a run in progress current, until it shows the verdict and its advice.
"use strict";

const RETRY_MS = 1000;
// One failed poll is not worth telling the reader.
const FAILURES_TO_TELL = 3;

// Keeps a copy of the page for live/worker.js. Without one, only a refresh after the run is lost.
async function keepPage() {
  try {
    await Promise.all([
      navigator.serviceWorker.register("worker.js"),
      caches.open("layercast").then((cache) => cache.add("/")),
    ]);
  } catch (error) {
    console.info("The page could not be kept for a refresh after the run.", error);
  }
}

function showLostContact() {
  document.title = document.title.replace(/(on air|awaiting reports)$/, "no contact");
  document.querySelector("header")?.setAttribute("class", "incomplete");
  document.querySelector(".badge")?.replaceChildren("no contact");
  document.querySelector(".headline")?.replaceChildren(
    "The run does not answer, so these figures are old. If it has ended, its report is ",
    code(`${runDirectory}/report.html`), ". If it was killed, this writes one: ",
    commandOnRun("report"));
}

/** @param {RunReport} report */
function isFinal(report) {
  return !report.live && !report.advice_to_come;
}

/**
 * @param {RunReport} report The one that the page shows.
 * @param {(report: RunReport) => void} showReport
 */
async function followRun(report, showReport) {
  keepPage();
  // This may be the copy that was kept, so the first poll gets no second chance.
  for (let shown = "", failures = FAILURES_TO_TELL - 1; ;) {
    let text;
    try {
      const response = await fetch("next");
      if (!response.ok) throw new Error(response.statusText);
      text = await response.text();
      report = JSON.parse(text);
    } catch (error) {
      if (++failures === FAILURES_TO_TELL) {
        if (report.live) showLostContact();
        else showReport({ ...report, advice_to_come: false });
      }
      shown = "";
      await new Promise((resume) => setTimeout(resume, RETRY_MS));
      continue;
    }
    if (!report.live && text !== shown) await keepPage();
    if (text !== shown) showReport(report);
    if (isFinal(report)) return;
    [shown, failures] = [text, 0];
  }
}
