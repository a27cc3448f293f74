// What somebody who watches would notice.
"use strict";

/** @param {Viewer} viewer */
function viewerCells(viewer) {
  const worst = viewer.worst_1_percent;
  /** @param {(figures: ViewerFigures) => string} text */
  const both = (text) => element("span", text(viewer), element("span.quiet", ` / ${text(worst)}`));
  return [
    viewer.longest_stall_s > 0 ? duration(viewer.longest_stall_s) : "none",
    viewer.longest_stall_s > 0 ? duration(viewer.mean_stall_s ?? 0) : NOTHING,
    both((figures) => figure(figures.stalls_per_hour)),
    both((figures) => percent(figures.stalled_share)),
    both((figures) => figure(figures.switches_per_minute)),
    figure(viewer.played_kbps),
  ];
}

/** @param {RunReport} report */
function viewerCard(report) {
  const rows = report.groups.flatMap(({ name, viewer, outside_coverage: rest }) => [
    ...(viewer ? [[named(name), ...viewerCells(viewer)]] : []),
    ...(rest?.viewer ? [[outsideCoverage(), ...viewerCells(rest.viewer)]] : []),
  ]);
  const { key_frame_every: every, hold_s: hold } = report.player;
  return card("What viewers saw",
    ["In a ", term("stall"), " there is no picture, and at a ", term("switch"), " its quality " +
      "changes. Of two figures, the first is for the mean phone and the second for the worst 1%. " +
      `The player has a key frame every ${duration(every * report.segment_ms / 1000)}, and ` +
      (hold > 0 ? `holds for ${duration(hold)} before it steps up.` : "steps up at the first.")],
    table(["Group", "Longest stall", "Mean stall", "Stalls an hour", "Time stalled",
      "Switches a minute", "Played kbit/s"], rows));
}
