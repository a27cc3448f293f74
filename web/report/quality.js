// Bitrate against loss, as measured and as predicted.
"use strict";

/** @param {RunReport} report */
function qualityCard(report) {
  const shown = new Set(groupsByShare(report).slice(0, SERIES_COLOURS));
  const series = report.groups.filter((group) => shown.has(group)).map((group, index) => {
    const rest = group.outside_coverage;
    return {
      label: group.name,
      style: seriesStyle(index),
      line: (group.curve ?? []).map((point) => ({ x: point.mean_loss, y: point.mean_kbps })),
      measured: [...group.bands, ...(rest?.present ? [rest] : [])].map((band) => ({
        x: band.mean_loss,
        y: band.mean_kbps,
        note: [`${counted(band.phones, "phone")} at ${percent(band.mean_loss)} loss`,
          kbps(band.mean_kbps) + (hasTarget(group) ? `, ${percent(band.share)} on target` : "")],
      })),
    };
  });
  const dots = series.flatMap(({ line, measured }) => [...line, ...measured]);
  return half(card("Quality against loss",
    "Each marker is the mean bitrate that a tenth of a group got." +
      (series.some(({ line }) => line.length > 0) ? " Lines predict it at any loss." : "") +
      (runEvents(report).length > 0 ? " Events lower the markers, but not the lines." : "") +
      (series.length < report.groups.length ? ` Only the ${series.length} lowest groups.` : ""),
    chart("Mean bitrate against mean loss", lineDrawing({
      x: numberAxis("Mean loss", [0, ...dots.map(({ x }) => x)], { format: exactPercent }),
      y: numberAxis("kbit/s", [0, ...dots.map(({ y }) => y)]),
      series,
      height: 220,
    }))));
}
