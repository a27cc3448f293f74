// Charts are SVG, drawn at the width that they have, in the colours of theme.css. So they follow a
// change of theme by themselves, and are drawn again for a new width and for print.
"use strict";

const LINE_HEIGHT = 16;

/** @typedef {(width: number) => SVGElement} Drawing */

/** @type {WeakMap<Element, Drawing>} */
const drawings = new WeakMap();

/**
 * @param {string} kind An SVG tag and its classes, such as "text.label".
 * @param {Record<string, string | number>} attributes
 * @param {...Content} contents
 */
function shape(kind, attributes = {}, ...contents) {
  const [tag, ...classes] = kind.split(".");
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  if (classes.length > 0) made.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) {
    // Only a style may name a variable.
    if (name === "fill" || name === "stroke") made.style.setProperty(name, `${value}`);
    else made.setAttribute(name, `${value}`);
  }
  made.append(...contents);
  return made;
}

/** @param {number} width @param {number} height @param {...Content} contents */
function picture(width, height, ...contents) {
  return shape("svg", { width, height, viewBox: `0 0 ${width} ${height}` }, ...contents);
}

/**
 * A rectangle, as part of a path.
 * @param {number} left @param {number} top @param {number} right @param {number} bottom
 */
function box(left, top, right, bottom) {
  const [x0, y0, x1, y1] = [left, top, right, bottom].map((place) => place.toFixed(1));
  return `M${x0},${y0}H${x1}V${y1}H${x0}Z`;
}

/**
 * It is empty until show() has put it in the page.
 * @param {string} label What it shows, for those who cannot see it.
 * @param {Drawing} draw
 */
function chart(label, draw) {
  const frame = element("div.chart");
  frame.setAttribute("role", "img");
  frame.setAttribute("aria-label", label);
  drawings.set(frame, draw);
  return frame;
}

function drawCharts() {
  const frames = [...document.querySelectorAll(".chart")];
  const widths = frames.map((frame) => frame.clientWidth);
  frames.forEach((frame, index) => {
    if (frame.firstElementChild?.getAttribute("width") === `${widths[index]}`) return;
    frame.replaceChildren(drawings.get(frame)?.(widths[index]) ?? "");
    // A screen reader offers nothing that is inside a picture.
    if (frame.querySelector("[role=button]")) frame.setAttribute("role", "group");
  });
}

/** @param {boolean} printing */
function layOutForPrint(printing) {
  document.body.classList.toggle("printing", printing);
  drawCharts();
}

new ResizeObserver(() => requestAnimationFrame(drawCharts)).observe(document.body);
addEventListener("beforeprint", () => layOutForPrint(true));
addEventListener("afterprint", () => layOutForPrint(false));
