// Bitrate against SINR or loss, as measured and as predicted.
"use strict";

/** @param {RunReport["groups"]} groups */
function profilesMet(groups) {
  const met = groups.filter((group) => group.profile_is_open)
    .map(({ name, profile }) => `${profile} for ${name}`);
  return met.length === 0 ? ""
    : " The plan is for any delay profile, and phones met the one that needs most: " +
      `${met.join(", ")}.`;
}

/** @param {RunReport} report @param {boolean} bySinr Which kind of group it draws. */
function qualityCard(report, bySinr) {
  const ofKind = groupsByShare(report).filter((group) => group.has_sinr === bySinr);
  if (ofKind.length === 0) return "";
  const shown = new Set(ofKind.slice(0, SERIES_COLOURS));
  const place = (/** @type {Signal} */ one) => (bySinr ? one.sinr_db : one.mean_loss) ?? NaN;
  const series = report.groups.filter((group) => shown.has(group)).map((group, index) => {
    // They may span so many dB that their mean lies far from the line.
    const rest = bySinr ? undefined : group.outside_coverage;
    return {
      label: group.name,
      style: seriesStyle(index),
      line: (group.curve ?? []).map((point) => ({ x: place(point), y: point.mean_kbps })),
      measured: [...group.bands, ...(rest?.present ? [rest] : [])].map((band) => ({
        x: place(band),
        y: band.mean_kbps,
        note: [`${counted(band.phones, "phone")} at ` +
          (bySinr ? `${place(band).toFixed(1)}\u00a0dB` : `${percent(band.mean_loss)} loss`),
        kbps(band.mean_kbps) + (hasTarget(group) ? `, ${percent(band.share)} on target` : "")],
      })),
    };
  });
  const dots = series.flatMap(({ line, measured }) => [...line, ...measured]);
  const places = dots.map(({ x }) => x);
  const signal = bySinr ? "SINR" : "loss";
  return half(card(`Quality against ${signal}`,
    "Each marker is the mean bitrate that a tenth of a group got" +
      `${bySinr ? withinCoverage(report) : ""}.` +
      (series.some(({ line }) => line.length > 0) ? ` Lines predict it at any ${signal}.` : "") +
      profilesMet([...shown]) +
      (runEvents(report).length > 0 ? " Events lower the markers, but not the lines." : "") +
      (series.length < ofKind.length ? ` Only the ${series.length} lowest groups.` : ""),
    chart(`Mean bitrate against mean ${signal}`, lineDrawing({
      x: bySinr ? numberAxis("Mean SINR, dB", places)
        : numberAxis("Mean loss", [0, ...places], { format: exactPercent }),
      y: numberAxis("kbit/s", [0, ...dots.map(({ y }) => y)]),
      series,
      height: 220,
    }))));
}
