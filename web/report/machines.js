// The machines that played the phones, and how near they came to the deadline.
"use strict";

/** @param {RunReport} report @returns {Drawing} */
function deadlineDrawing(report) {
  const decoded = report.timeline.filter((bucket) => bucket.present > bucket.layer_counts[0]);
  const times = [0, report.deadline_ms, ...decoded.map((bucket) => bucket.slowest_decode_ms)];
  return (width) => {
    const marks = incidentMarks(report, width);
    const area = plotArea(width, { x: timeAxis(report), y: numberAxis("ms", times), height: 140,
      top: marks.height + 8, left: TIME_CHART_LEFT });
    const d = decoded.map((bucket) => {
      const [left, right] = visibleEdgesOf(report, area, bucket);
      return box(left, area.y(bucket.slowest_decode_ms), right, area.bottom);
    }).join("");
    const drawn = picture(width, area.end, ...area.parts, ...marks.parts,
      shape("path.area", { d, fill: "var(--heat-1)" }),
      limitLine(area, { value: report.deadline_ms, label: "deadline" }));
    return withTimeTooltip(report, drawn, area, (bucket) => [decoded.includes(bucket)
      ? `Slowest decode: ${milliseconds(bucket.slowest_decode_ms)}` : "Nothing was decoded."]);
  };
}

/** @param {RunReport} report @returns {Content[]} */
function deadlineParts(report) {
  const { decode_ms: decodes, deadline_ms: deadline } = report;
  if (!decodes) return [];
  /** @param {string} name @param {Quantiles | null} times */
  const row = (name, times) =>
    (times ? [[name, ...[times.median, times.p99, times.p999, times.max].map(milliseconds)]] : []);
  const late = report.causes.missed ?? 0;
  // A host may play a block before its air time is over, but a phone has only the margin after it.
  const margin = deadline - (report.plan?.schedule.spread_ms ?? 0);
  const spare =
    Math.max(Math.min(deadline - decodes.max, margin - (report.latency_ms?.max ?? 0)), 0);
  return [
    element("h3", "The slowest decode"),
    element("p.quiet", "The ", term("deadline"), ` is ${milliseconds(deadline)} after a segment's `,
      term("frame"), late > 0 ? `. Outcomes that missed it: ${commas(late)}.`
        : `. The slowest decode had ${milliseconds(spare)} to spare.`),
    chart("The slowest verified decode, over time", deadlineDrawing(report)),
    table(["Time", "Median", "99%", "99.9%", "Slowest"], [
      ...row("From a frame's end to a checked decode", decodes),
      ...row("From a segment's last packet to a checked decode", report.latency_ms),
      ...row("From a tower to a host", report.feed_delay_ms),
      ...row("From a host's result to its being stored", report.acknowledgement_ms),
    ]),
  ];
}

/** @param {RunReport} report */
function machinesCard(report) {
  /** @type {[Content, string][]} */
  const cluster = [
    ["Hosts", commas(report.hosts)],
    ["Phones per process", commas(report.phones_per_process)],
    ["Restarts", report.restarts === null ? "unknown" : commas(report.restarts)],
    [term("absent", "Absent"), percent(report.absent_share)],
  ];
  if (report.head_start_ms !== null && report.largest_backlog_ms !== null) {
    cluster.push([term("head start", "Head start"), milliseconds(report.head_start_ms)],
      [term("backlog", "Largest backlog"), milliseconds(report.largest_backlog_ms)],
      [term("retried", "Retried"), commas(report.retried)]);
  }
  return card("The machines",
    report.simulated
      ? ["This was a simulation, which has no clock. To measure decoding against the ",
        term("deadline"), ", rehearse with ", code("layercast run"), "."]
      : "Every phone really decoded its packets, in real time.",
    figureList([
      ...(report.simulated ? [] : cluster),
      [report.kernel ? `CPU, ${report.kernel} kernel` : "CPU", duration(report.cpu_seconds)],
      ["Seed", report.seed],
    ]),
    ...standInParts(report),
    ...deadlineParts(report));
}
