// Which hosts played the phones of others.
"use strict";

/** @param {StandIn[]} pairs @param {"host" | "for"} role */
function hostsOf(pairs, role) {
  return listed([...new Set(pairs.map((pair) => pair[role]))], MOST_NAMED);
}

/**
 * The segments of any of them.
 * @param {StandIn[]} pairs
 */
function segmentsOfAny(pairs) {
  /** @type {SegmentRanges} */
  const joined = [];
  for (const [begin, end] of pairs.flatMap((pair) => pair.segments).sort(([a], [b]) => a - b)) {
    const last = joined[joined.length - 1];
    if (last && begin <= last[1]) last[1] = Math.max(last[1], end);
    else joined.push([begin, end]);
  }
  return joined;
}

/**
 * Not every host's batch of the latest segment is in.
 * @param {RunReport} report
 */
function latestStandIns({ segments_judged: judged, stand_ins: pairs }) {
  return pairs.filter(({ segments }) => segments.some(([, end]) => end >= judged - 1));
}

/**
 * For the first screen. On air it names those of the moment, if there are any.
 * @param {RunReport} report
 */
function standInLine(report) {
  const { stood_in: outcomes, stand_ins: pairs } = report;
  if (outcomes === 0) return "";
  const current = isOnAir(report) ? latestStandIns(report) : [];
  return current.length > 0
    ? element("p", "Now ", term("stand-in", "standing in"), ": ", ...hostsOf(current, "host"),
      ", for ", ...hostsOf(current, "for"), ".")
    : element("p", `For ${counted(outcomes, "outcome")}, `, ...hostsOf(pairs, "host"), " ",
      term("stand-in", "stood in"), " for ", ...hostsOf(pairs, "for"), ".");
}

/** @param {RunReport} report @returns {Content[]} */
function standInParts({ stand_ins: all }) {
  /** @type {Map<string, StandIn[]>} */
  const byHome = new Map();
  for (const pair of all) byHome.set(pair.for, [...byHome.get(pair.for) ?? [], pair]);
  if (byHome.size === 0) return [];
  const rows = [...byHome].map(([home, pairs]) => [
    home, hostsOf(pairs, "host").join(""), segmentsText(segmentsOfAny(pairs)),
    commas(d3.sum(pairs.map((pair) => pair.outcomes))),
  ]);
  return [
    element("h3", "Who stood in for whom"),
    table(["The phones of", "Were played by", "In", "Outcomes"], rows, 3),
  ];
}
