// What all pages are built from. Text reaches a page only as text nodes and on canvases, so no
// name that a user chose can become markup.
"use strict";

/** @typedef {Node | string} Content */

/**
 * @param {string} kind A tag and its classes, such as "p.quiet".
 * @param {...Content} contents
 */
function element(kind, ...contents) {
  const [tag, ...classes] = kind.split(".");
  const made = document.createElement(tag);
  if (classes.length > 0) made.classList.add(...classes);
  made.append(...contents);
  return made;
}

/**
 * @param {string} title
 * @param {string} about How to read it.
 * @param {...Content} contents
 */
function card(title, about, ...contents) {
  return element("section", element("h2", title), element("p.quiet", about), ...contents);
}

/**
 * Lets a card share its row with another.
 * @param {HTMLElement} section
 */
function half(section) {
  section.classList.add("half");
  return section;
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 * @param {number} textColumns How many columns hold text. The rest hold numbers.
 */
function table(headings, rows, textColumns = 1) {
  /** @param {string} tag @param {Content[]} cells */
  const row = (tag, cells) =>
    element("tr", ...cells.map((cell, at) =>
      element(tag + (at < textColumns ? ".text" : ""), cell)));
  const body = element("tbody");
  for (const cells of rows) body.append(row("td", cells));
  return element("div.table", element("table", element("thead", row("th", headings)), body));
}

/**
 * A name after a square of its colour.
 * @param {string} name
 * @param {string} colour
 */
function keyed(name, colour) {
  const swatch = element("span.swatch");
  swatch.style.background = colour;
  return element("span.keyed", swatch, name);
}

/**
 * Makes these the whole page, in place of what it showed.
 * @param {...Content} contents
 */
function show(...contents) {
  document.querySelector("main")?.replaceChildren(...contents);
  for (const old of Object.values(Chart.instances)) {
    if (!old.canvas.isConnected) old.destroy();
  }
}

/**
 * Such as "1,200,000".
 * @param {number} number
 */
function commas(number) {
  return Math.round(number).toLocaleString("en-US");
}

/**
 * Cut off, never rounded up to 100% or to a promise.
 * @param {number | null} share
 */
function percent(share) {
  if (share === null) return "–";
  if (share <= 0 || share >= 1) return share <= 0 ? "0%" : "100%";
  const decimals = Math.max(2, Math.ceil(-Math.log10(share * 100)));
  const steps = 100 * 10 ** decimals;
  const nearest = Math.round(share * steps);
  const whole = nearest / steps > share ? nearest - 1 : nearest;
  return `${(whole / 10 ** decimals).toFixed(decimals)}%`;
}

/**
 * A setting or an axis's mark, such as "99.995%".
 * @param {number} share
 */
function exactPercent(share) {
  return `${Number((share * 100).toPrecision(12))}%`;
}

/**
 * One of page.css's, such as "bad".
 * @param {string} name
 */
function themeColour(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

/**
 * From Okabe and Ito's palette, which suits colour-blind readers.
 * @param {number} index
 */
function seriesColour(index) {
  const palette = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#8c7ae6"];
  return palette[index % palette.length];
}

/**
 * @param {string} label What it shows, for those who cannot see it.
 * @param {ChartConfig} config
 * @param {number} height In pixels.
 */
function chart(label, config, height = 280) {
  const canvas = document.createElement("canvas");
  canvas.setAttribute("role", "img");
  canvas.setAttribute("aria-label", label);
  const frame = element("div.chart", canvas);
  frame.style.height = `${height}px`;
  // A chart takes its size from the page, which it is in once the caller has called show().
  queueMicrotask(() => new Chart(canvas, config));
  return frame;
}

/**
 * A scale of Chart.js.
 * @param {string} title
 * @param {object} settings
 */
function axis(title, settings = {}) {
  return { type: "linear", title: { display: title !== "", text: title }, ...settings };
}

/**
 * Draws a dashed line across a chart.
 * @param {"x" | "y"} scale
 * @param {number} value
 * @param {string} label
 * @returns {ChartPlugin}
 */
function limitLine(scale, value, label) {
  return {
    id: `limit-${label}`,
    afterDatasetsDraw({ ctx, chartArea: area, scales }) {
      const at = scales[scale].getPixelForValue(value);
      const [from, to] =
        scale === "x" ? [[at, area.bottom], [at, area.top]] : [[area.left, at], [area.right, at]];
      ctx.save();
      ctx.strokeStyle = ctx.fillStyle = themeColour("bad");
      ctx.lineWidth = 1.5;
      ctx.setLineDash([5, 4]);
      ctx.stroke(new Path2D(`M ${from} L ${to}`));
      ctx.textAlign = scale === "x" ? "center" : "right";
      // Above the chart, a level line's label would run into those of the faults.
      const below = scale === "y" && at < area.top + 16;
      ctx.textBaseline = below ? "top" : "bottom";
      ctx.fillText(label, to[0], to[1] + (below ? 4 : -3));
      ctx.restore();
    },
  };
}

Chart.defaults.animation = false;
Chart.defaults.maintainAspectRatio = false;
Chart.defaults.locale = "en-US";
Chart.defaults.color = themeColour("quiet");
Chart.defaults.borderColor = themeColour("rule");
Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;
Chart.defaults.layout.padding = { top: 20 };
Chart.defaults.plugins.legend.position = "bottom";
Object.assign(Chart.defaults.plugins.legend.labels, { boxWidth: 10, boxHeight: 10 });
