// The page of a sweep: a plot of the reader's choice, the usual ones, and a table of the points.
"use strict";

const LIST_TITLES = {
  "": "The whole cell", groups: "Each group", layers: "Each layer", compare: "Each rival",
};

/**
 * @param {string} label
 * @param {{text: string, heading?: string}[]} choices
 * @param {number} chosen
 * @param {(index: number) => void} choose
 */
function menu(label, choices, chosen, choose) {
  const select = document.createElement("select");
  select.name = label;
  for (const [heading, items] of d3.group(choices, (choice) => choice.heading)) {
    const parent = heading ? select.appendChild(element("optgroup")) : select;
    if (heading) parent.setAttribute("label", heading);
    parent.append(...items.map(({ text }) => element("option", text)));
  }
  select.selectedIndex = chosen;
  select.addEventListener("change", () => choose(select.selectedIndex));
  return element("label", element("span.quiet", label), select);
}

/** @param {SweepFindings} sweep @param {SweepView} view @param {() => void} redraw */
function keyMenus(sweep, view, redraw) {
  if (sweep.keys.length === 1) return [];
  const against = menu("Against", sweep.keys.map((text) => ({ text })),
    sweep.keys.indexOf(view.against), (index) => {
      view.against = sweep.keys[index];
      view.held.delete(view.against);
      redraw();
    });
  return [against, ...sweep.keys.filter((key) => key !== view.against).map((key) => {
    const values = [...new Set(sweep.points.map((point) => `${point.values[key]}`))];
    const chosen = values.findIndex((value) => value === view.held.get(key)) + 1;
    return menu(key, ["every value", ...values].map((text) => ({ text })), chosen, (index) => {
      if (index > 0) view.held.set(key, values[index - 1]);
      else view.held.delete(key);
      redraw();
    });
  })];
}

/** @param {SweepFindings} sweep @param {HTMLElement[]} menus */
function sweepHeader(sweep, menus) {
  const tooFew = sweep.points.filter(lacksPackets).length;
  const enough = sweep.points.filter((point) => point.feasible).length + tooFew;
  const kept = sweep.points.filter((point) => point.verdict === "kept").length;
  const bytesKept = Math.min(...sweep.points.map((point) => point.bytes_kept ?? 1));
  return element("header",
    element(sweep.name.length > 50 ? "h1.long" : "h1", sweep.name),
    element("p", "A sweep of ", ...listed(sweep.keys), ". The planner " +
      `${sweep.belief ? "believes" : "finds"} the budget enough at ${commas(enough)} of ` +
      `${counted(sweep.points.length, "point")}.`,
    tooFew > 0 ? ` At ${commas(tooFew)} of those, the packets that were set are too few.` : "",
    sweep.points[0].verdict ? ` The simulation kept the promises at ${commas(kept)}.` : "",
    bytesKept < 1 ? ` The cap cuts the video, to as little as ${percent(bytesKept)} of its bytes.`
      : ""),
    sweep.belief ? element("p.belief", element("strong", sweep.belief)) : "",
    element("p.options", "Options: ", code(sweep.options.join(" "))),
    ...sweep.notes.map((note) => element("p.quiet", note)),
    element("div.menus", ...menus));
}

/** @param {SweepPoint} point */
function packetsCell({ layers }) {
  return element("span", ...[...d3.group(layers, ({ stream }) => stream)].map(([stream, own]) =>
    element("div", ...(stream === undefined ? [] : [named(stream), ": "]),
      own.map(({ packets }) => packets).join(" + "))));
}

/** @param {SweepFindings} sweep */
function pointsCard(sweep) {
  const rows = sweep.points.map((point) => [
    ...sweep.keys.map((key) => named(`${point.values[key]}`)),
    point.feasible ? "yes"
      : element("span.bad", lacksPackets(point) ? "yes, but too few packets" : "no"),
    named(point.limiting_group ?? ""),
    packetsCell(point),
    point.min_budget === null ? "none" : commas(point.min_budget),
    kbps(point.video_kbps),
    kbps(point.mean_kbps),
    ...(point.verdict ? [kbps(point.measured_mean_kbps ?? 0),
      element(point.verdict === "kept" ? "span" : "span.bad", point.verdict)] : []),
  ]);
  const [enough, smallest] = sweep.belief
    ? ["Believed enough", "Believed smallest budget"] : ["Budget is enough", "Smallest budget"];
  const headings = [...sweep.keys, enough, "Hardest group", "Packets by layer", smallest, "Video",
    "Mean predicted", ...(sweep.points[0].verdict ? ["Mean received", "Verdict"] : [])];
  return card("Points",
    `${sweep.belief ?? ""} sweep.csv, beside this page, has these and all other figures.`.trim(),
    table(headings, rows, sweep.keys.length + 3));
}

/** @param {SweepFindings} sweep */
function sweepMain(sweep) {
  const quantities = quantitiesOf(sweep);
  const choices = quantities.map(({ title, list }) =>
    ({ text: title, heading: LIST_TITLES[list ?? ""] }));
  const points = pointsCard(sweep);
  let view = viewInAddress(sweep, quantities);

  const draw = () => show(
    sweepHeader(sweep, [
      menu("Plot", choices, quantities.indexOf(view.plot), (index) => {
        view.plot = quantities[index];
        view.log = startsLogarithmic(view.plot);
        redraw();
      }),
      menu("Scale", [{ text: "linear" }, { text: "logarithmic" }], Number(view.log), (index) => {
        view.log = index > 0;
        redraw();
      }),
      ...keyMenus(sweep, view, redraw),
    ]),
    plotCard(sweep, view, view.plot, { log: view.log, height: 340 }, redraw),
    ...quantities.filter((one) => one.featured && one !== view.plot).map((one) =>
      half(plotCard(sweep, view, one, { log: startsLogarithmic(one), height: 220 }, redraw))),
    points,
  );
  const redraw = () => {
    keepInAddress(view);
    draw();
  };
  addEventListener("hashchange", () => {
    view = viewInAddress(sweep, quantities);
    draw();
  });
  draw();
}
