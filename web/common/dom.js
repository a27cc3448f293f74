// What all pages are built from. Text reaches a page only as text nodes, so no name that a user
// chose can become markup.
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
 * A name that a user chose. Its script and direction do not disturb the text around it.
 * @param {string} name
 */
function named(name) {
  return element("bdi", name);
}

/** @param {string} text */
function code(text) {
  return element("code", text);
}

/** @param {string} id @param {string} text */
function link(id, text) {
  const made = element("a", text);
  made.setAttribute("href", `#${id}`);
  return made;
}

/**
 * @param {string} title
 * @param {Content | Content[]} about How to read it.
 * @param {...Content} contents
 */
function card(title, about, ...contents) {
  const guide = element("p.quiet", ...[about].flat());
  return element("section", element("h2", title), guide, ...contents);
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
 * @param {string} label
 * @param {() => void} act
 */
function button(label, act) {
  const made = element("button", label);
  made.addEventListener("click", act);
  return made;
}

/**
 * A name after a square of its colour.
 * @param {Content} name
 * @param {string} colour
 */
function keyed(name, colour) {
  const swatch = element("span.swatch");
  swatch.style.background = colour;
  return element("span.keyed", swatch, name);
}

/**
 * What an element is known by when the page is made anew: its card, its kind, and its words
 * without their figures.
 * @param {Element} part
 */
function identity(part) {
  const words = part.closest(".chart")?.getAttribute("aria-label") ?? part.textContent ?? "";
  const title = part.closest("section")?.firstElementChild?.textContent;
  return JSON.stringify([title, words.replace(/[\d,.]+|s\b/g, "")]);
}

/**
 * @param {Element | null | undefined} part Of the page as it is.
 * @returns {() => Element | undefined} Finds what has taken its place, after a change of the page.
 */
function successorOf(part) {
  if (!part?.closest("main")) return () => undefined;
  const known = identity(part);
  const selector = ["main " + part.localName, ...part.classList].join(".");
  const alike = () => [...document.querySelectorAll(selector)]
    .filter((other) => identity(other) === known);
  const place = alike().indexOf(part);
  return () => alike()[place];
}

/**
 * Makes these the whole page, in place of what it showed. The reader keeps the scroll position,
 * the focus and the tooltip.
 * @param {...Content} contents
 */
function show(...contents) {
  const scrolled = scrollY;
  const tip = shownTooltip;
  const [focused, pointed] = [document.activeElement, tip?.target].map(successorOf);
  document.querySelector("main")?.replaceChildren(...contents);
  drawCharts();
  scrollTo(scrollX, scrolled);
  const [toFocus, toExplain] = [focused(), pointed()];
  if (toFocus instanceof HTMLElement || toFocus instanceof SVGElement) {
    toFocus.focus({ preventScroll: true });
  }
  hideTooltip();
  if (tip && toExplain) showTooltip(toExplain, tip.x, tip.y);
}
