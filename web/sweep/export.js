// Saves a plot as a picture or as a table.
"use strict";

/** @typedef {string | number | boolean | null} Cell */

const EXPORT_WIDTH = 900;
const EXPORT_MARGIN = 16;
const PAINT = ["fill", "stroke", "stroke-width", "stroke-dasharray", "font-size", "font-weight",
  "text-anchor"];

/** @param {string} name @param {string} type @param {string} text */
function download(name, type, text) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([text], { type }));
  link.download = name;
  link.click();
}

/**
 * A file that stands alone: dark on white whatever the theme, and with no style sheet, which other
 * programs than browsers would not follow.
 * @param {Drawing} draw
 * @param {string} title
 * @param {string[]} captions
 */
function svgText(draw, title, captions) {
  const heading = wrapped(title, EXPORT_WIDTH * 0.7);
  const caption = captions.flatMap((line) => wrapped(line, EXPORT_WIDTH));
  const top = (heading.length + caption.length) * LINE_HEIGHT + 18;
  const plot = draw(EXPORT_WIDTH);
  const [width, height] = [EXPORT_WIDTH, top + Number(plot.getAttribute("height"))]
    .map((length) => length + 2 * EXPORT_MARGIN);
  const sheet = picture(width, height,
    shape("rect", { width, height, fill: "white" }),
    shape("g", { transform: `translate(${EXPORT_MARGIN},${EXPORT_MARGIN})` },
      paragraph(heading, 0, 0, "text.heading"),
      paragraph(caption, 0, heading.length * LINE_HEIGHT + 6),
      shape("g", { transform: `translate(0,${top})` }, ...plot.childNodes)));

  const stage = document.body.appendChild(element("div.light", sheet));
  const parts = [...sheet.querySelectorAll("path, rect, text")];
  const paints = parts.map((part) => {
    const style = getComputedStyle(part);
    return PAINT.map((name) => style.getPropertyValue(name));
  });
  sheet.setAttribute("font-family", getComputedStyle(sheet).fontFamily);
  stage.remove();
  parts.forEach((part, index) => {
    part.removeAttribute("style");
    PAINT.forEach((name, at) => part.setAttribute(name, paints[index][at]));
  });
  return new XMLSerializer().serializeToString(sheet);
}

/**
 * Text that a spreadsheet would take for a formula gets an apostrophe in front, as in sweep.csv.
 * @param {Cell[][]} rows
 */
function csvText(rows) {
  // A spreadsheet that splits at one of these takes no notice of our quotes.
  const formula = /(?<=^|[;\t\r\n])(?=[ "]*[=+\-@\t\r])/g;
  const cell = (/** @type {Cell} */ value) => (typeof value === "string"
    ? `"${value.replace(formula, "'").replaceAll('"', '""')}"`
    : value ?? "");
  return rows.map((row) => `${row.map(cell).join(",")}\n`).join("");
}
