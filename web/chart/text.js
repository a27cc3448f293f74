// Text in charts. SVG does not wrap it, and no name may be cut off.
"use strict";

const ruler = /** @type {CanvasRenderingContext2D} */ (
  document.createElement("canvas").getContext("2d"));
ruler.font = `12px ${getComputedStyle(document.body).fontFamily}`;

/** @param {string} text */
function textWidth(text) {
  return Math.ceil(ruler.measureText(text).width);
}

/**
 * Breaks after a space where it can, and within a word where it must.
 * @param {string} text
 * @param {number} width
 */
function wrapped(text, width) {
  const lines = [""];
  for (const word of text.split(/(?<= )/)) {
    for (const piece of textWidth(word) > width ? [...word] : [word]) {
      const last = lines[lines.length - 1];
      if (last !== "" && textWidth((last + piece).trimEnd()) > width) lines.push(piece);
      else lines[lines.length - 1] += piece;
    }
  }
  return lines;
}

/**
 * @param {string[]} lines
 * @param {number} x
 * @param {number} top
 * @param {string} kind
 */
function paragraph(lines, x, top, kind = "text") {
  return shape(kind, {}, ...lines.map((line, index) =>
    shape("tspan", { x, y: top + 12 + index * LINE_HEIGHT }, line)));
}

/**
 * Entries side by side, in as many rows as they need.
 * @param {{label: string, sample: SVGElement}[]} entries Each sample is centred on 0, 0.
 * @param {number} top
 * @param {number} width
 * @param {number} sampleWidth
 */
function legend(entries, top, width, sampleWidth = 12) {
  const indent = sampleWidth + 6;
  let [x, y, bottom] = [0, top, top];
  const items = entries.map(({ label, sample }) => {
    const lines = wrapped(label, width - indent);
    const length = indent + Math.max(...lines.map(textWidth));
    if (x > 0 && x + length > width) [x, y] = [0, bottom + 3];
    const item = shape("g.entry", { transform: `translate(${x},${y})` },
      shape("g", { transform: `translate(${sampleWidth / 2},8)` }, sample),
      paragraph(lines, indent, 0, "text.strong"));
    x += length + 18;
    bottom = Math.max(bottom, y + lines.length * LINE_HEIGHT);
    return item;
  });
  return { items, bottom };
}

/** @param {string} label @param {string} fill */
function areaEntry(label, fill) {
  return { label, sample: shape("rect", { x: -6, y: -6, width: 12, height: 12, rx: 2, fill }) };
}
