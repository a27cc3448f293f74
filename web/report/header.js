// The first screen: whether the promises were kept, who fell short and why, and what would fix it.
"use strict";

// Above this share of absent outcomes, a verdict says little about the whole crowd.
const MANY_ABSENT = 0.1;

/** @type {Record<string, string>} */
const UNDECIDED = {
  unreported: "Results are missing",
  in_doubt: "Some misses are in doubt",
  no_stored_plan: "Plans are missing",
  lifted_fault: "A fault was lifted early",
  never_present: "A group was never present",
  short_replay: "The promise holds only without the absent phones",
};

/** @param {RunReport} report @param {{share: number | null}} counts */
function isShort(report, { share }) {
  return share !== null && share < report.promise;
}

/** @param {GroupResult} group */
function hasTarget(group) {
  return group.target_layer > 0;
}

/** @param {RunReport} report */
function hasReplays(report) {
  return report.groups.some((group) => group.replayed_share !== null);
}

/**
 * Also without its misses in doubt.
 * @param {RunReport} report @param {GroupResult} group
 */
function isSurelyShort(report, group) {
  const sure = group.present - missesBy([group], "in_doubt");
  return sure > 0 && group.reached / sure < report.promise;
}

/**
 * The worst first.
 * @param {RunReport} report
 */
function groupsByShare(report) {
  return [...report.groups].sort((one, other) => (one.share ?? 2) - (other.share ?? 2));
}

/**
 * For a sentence about phones whose figures leave out those that were promised nothing.
 * @param {RunReport} report
 */
function withinCoverage(report) {
  return report.groups.some((group) => group.outside_coverage?.phones) ? " within coverage" : "";
}

/** @param {RunReport} report */
function runLength({ segments, segments_cut_short: lacking, segment_ms }) {
  const [played, whole] =
    [segments - lacking, segments].map((count) => duration((count * segment_ms) / 1000));
  return lacking > 0 ? `${played} of ${whole}` : whole;
}

/** @param {RunReport} report */
function isOnAir({ live, segments_judged: judged, segments }) {
  return live && judged !== segments;
}

/** @param {RunReport} report */
function stateOf(report) {
  return isOnAir(report) ? "on air" : report.live ? "awaiting reports" : report.verdict;
}

/** @param {RunReport} report */
function headline(report) {
  const all = report.groups.length;
  const short = report.groups.filter((group) => isSurelyShort(report, group)).length;
  const promise = exactPercent(report.promise);
  const who = all === 1 ? "The phones" : `${short} of ${all} groups of phones`;
  const shortfall =
    `${who} fell short, with the promised video quality less than ${promise} of the time.`;
  if (report.live) {
    const awaited = [...(report.silent_hosts ?? []).map(({ name }) => name),
      ...latestStandIns(report).map((pair) => pair.for)];
    const progress = isOnAir(report)
      ? `${commas(report.segments_judged)} of ${counted(report.segments, "segment")} are in`
      : "the broadcast has ended, and the run waits for the last reports of " +
        (listed([...new Set(awaited)], MOST_NAMED).join("") || "its machines");
    return `No verdict yet: ${progress}.${short > 0 ? ` So far: ${shortfall}` : ""}`;
  }
  if (report.verdict === "kept") {
    if (!report.groups.some(hasTarget)) return "No group of phones was promised any video.";
    const judged = withinCoverage(report) +
      (report.groups.every(hasTarget) ? "" : " that had a target");
    return `Every group of phones${judged} got the promised video quality at least ${promise} of ` +
      "the time.";
  }
  if (report.verdict === "incomplete") {
    return `${UNDECIDED[report.reason_kinds[0]]}, so there is no verdict.`;
  }
  return short > 0 ? shortfall : "The system that ran the rehearsal broke one of its own promises.";
}

/** @param {RunReport} report */
function absenceWarning(report) {
  if (report.absent_share <= MANY_ABSENT) return "";
  const opening = report.live ? "So far," : report.verdict === "kept" ? "But" : "Also,";
  return element("strong.warning",
    ` ${opening} ${percent(report.absent_share)} of the outcomes were `, term("absent"),
    hasReplays(report) ? ", so nothing shows that those would have been on time."
      : `, and ${report.live ? "the figures say" : "the verdict says"} nothing of those.`);
}

/** @param {RunReport} report */
function untriedWarning({ untried, verdict, absent_share: absent }) {
  if (!untried) return "";
  return element("strong.warning",
    ` ${verdict === "kept" && absent <= MANY_ABSENT ? "But" : "Also,"} ${untried}.`);
}

/** @param {RunReport} report */
function outsideCoverageLine(report) {
  const outside = report.groups.filter(hasTarget).flatMap((group) => group.outside_coverage ?? []);
  const sum = (/** @type {"phones" | "visitors" | "present" | "reached"} */ count) =>
    d3.sum(outside.map((band) => band[count] ?? 0));
  if (sum("present") === 0) return "";
  const visitors = sum("visitors") ? ` and ${counted(sum("visitors"), "visitor")}` : "";
  return element("p", `The ${counted(sum("phones"), "phone")}${visitors} outside `,
    term("coverage"),
    ` got their group's target ${percent(sum("reached") / sum("present"))} of the time.`);
}

/**
 * A run can be kept although a group was below the promise during an event.
 * @param {RunReport} report
 * @returns {Content[]}
 */
function deepestDip(report) {
  const [dip] = report.channel_events
    .flatMap((event) => event.groups.map((during) => ({ event, during })))
    .filter(({ during }) => during.struck && isShort(report, during))
    .sort((one, other) => (one.during.share ?? 1) - (other.during.share ?? 1));
  if (!dip) return [];
  return [" During ", link("events", eventName(report, dip.event).toLowerCase()), ", ",
    named(dip.during.name), " fell to ", element("strong", percent(dip.during.share)), "."];
}

/**
 * What a reader of a kept run asks next.
 * @param {RunReport} report
 */
function closestCall(report) {
  const lowest = groupsByShare(report).find(hasTarget);
  if (report.verdict !== "kept" || report.live || !lowest || lowest.share === null) return "";
  const costly = report.events.filter((fault) => fault.cost).length;
  return element("p",
    ...(lowest.share === 1 ? [`No phone${withinCoverage(report)} that was present missed it once.`]
      : [report.groups.length > 1 ? "The lowest group was “" : "The group “", named(lowest.name),
        report.groups.length > 1 ? "”, at " : "” reached ",
        element("strong", percent(lowest.share)), "."]),
    ...deepestDip(report),
    ...(report.events.length === 0 ? [] : [" ",
      link("faults", counted(report.events.length, "fault")),
      costly === 0 ? " struck, and no phone noticed." : ` struck, and ${costly} hit phones.`]));
}

/**
 * How far a kept rehearsal rests on its absences.
 * @param {RunReport} report
 */
function excusesLine(report) {
  if (report.verdict !== "kept" || report.live || report.simulated) return "";
  if (!report.groups.some(hasTarget)) return "";
  if (!report.needs_excuses) {
    return element("p", "That needs no excuse: it holds even with any ", term("absent"),
      " outcomes counted as misses.");
  }
  const unexcused =
    d3.min(report.groups.filter(hasTarget).flatMap((group) => group.share_of_scheduled ?? []));
  const lowest = d3.min(report.groups.flatMap((group) => group.replayed_share ?? []));
  return element("p", "That leaves out the ", term("absent"), " outcomes.",
    " It would not hold with them counted as misses: the lowest share is then ",
    element("strong", percent(unexcused ?? null)), ".",
    ...(lowest === undefined ? [] : [" With those ", term("replayed"), ", the lowest share is ",
      element("strong", percent(lowest)), "."]));
}

/**
 * Of a run in progress: the phones that the figures leave out, and the faults that have struck.
 * @param {RunReport} report
 */
function liveTroubles({ live, silent_hosts: hosts = [], events: faults }) {
  if (!live) return [];
  const since = d3.min(hosts.map((host) => host.since_segment));
  const latest = faults.slice(-MOST_NAMED);
  return [
    hosts.length === 0 ? "" : element("p.warning",
      element("strong", `${counted(d3.sum(hosts.map(({ phones }) => phones)), "phone")} not ` +
        "reporting"), ", on ", ...listed(hosts.map(({ name }) => name), MOST_NAMED),
      `, from segment ${since} on. The figures leave them out.`),
    faults.length === 0 ? "" : element("p", link("faults", counted(faults.length, "fault")),
      faults.length > latest.length ? " so far, of which the latest: " : " so far: ",
      ...listed(latest.map((fault) => `${faultName(fault)} at ${duration(fault.at_s)}`)), "."),
  ];
}

/** @param {[name: Content, value: string][]} figures */
function figureList(figures) {
  return element("dl.figures", ...figures.map(([name, value]) =>
    element("div", element("dt", name), element("dd", value))));
}

/** @param {RunReport} report */
function reportHeader(report) {
  const doubtful = report.verdict === "kept" &&
    (report.absent_share > MANY_ABSENT || report.untried);
  return element(`header.${report.live ? "live" : doubtful ? "incomplete" : report.verdict}`,
    element(report.name.length > 50 ? "h1.long" : "h1",
      element("span.badge", stateOf(report)), named(report.name)),
    element("p.headline", headline(report), absenceWarning(report), untriedWarning(report)),
    closestCall(report),
    excusesLine(report),
    outsideCoverageLine(report),
    ...liveTroubles(report),
    standInLine(report),
    ...(report.live ? [] : findingsOf(report).map(findingBlock)),
    figureList([
      ...spectrumFigures(report),
      ["Phones", commas(report.phones)],
      ["Length", runLength(report)],
      [term("budget", "Budget"), counted(report.budget, "slot")],
      [report.trimmed && report.trimmed.bytes_kept < 1 ? "Video, cut to the cap" : "Video",
        kbps(report.video_kbps)],
      ["Mean received", report.segments_judged > 0 ? kbps(report.mean_kbps) : NOTHING],
      [term("delay", "Viewer's delay"), duration(report.delay_ms / 1000)],
    ]),
    ...bearerParts(report),
    ...(report.live ? [] : report.notes.map((note) => element("p.quiet", ...noteParts(note)))));
}
