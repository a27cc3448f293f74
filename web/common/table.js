// Tables. On a narrow screen each row becomes a block of labelled values, so nothing is off screen.
"use strict";

const ROWS_AT_FIRST = 24;

// The tables that the reader has unfolded, by their headings. A live page draws them anew.
const unfolded = new Set();

/**
 * @param {Content[]} headings
 * @param {Content[][]} rows
 * @param {number} textColumns How many columns hold text. The rest hold numbers.
 */
function table(headings, rows, textColumns = 1) {
  const labels = headings.map((one) => (typeof one === "string" ? one : one.textContent ?? ""));
  /** @param {string} tag @param {Content[]} cells */
  const row = (tag, cells) => element("tr", ...cells.map((content, at) => {
    const cell = element(tag + (at < textColumns ? ".text" : ""), content);
    cell.dataset.label = labels[at];
    return cell;
  }));
  const body = element("tbody");
  for (const cells of rows) body.append(row("td", cells));
  const frame = element(headings.length > 3 ? "div.table.stacks" : "div.table",
    element("table", element("thead", row("th", headings)), body));

  if (rows.length > ROWS_AT_FIRST && !unfolded.has(labels.join())) {
    const rest = [...body.children].slice(ROWS_AT_FIRST);
    for (const hidden of rest) hidden.classList.add("folded");
    const more = button(`Show all ${commas(rows.length)}`, () => {
      unfolded.add(labels.join());
      for (const hidden of rest) hidden.classList.remove("folded");
      more.remove();
    });
    frame.append(more);
  }
  return frame;
}
