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
 * Makes these the whole page, in place of what it showed.
 * @param {...Content} contents
 */
function show(...contents) {
  const scrolled = scrollY;
  hideTooltip();
  document.querySelector("main")?.replaceChildren(...contents);
  drawCharts();
  scrollTo(scrollX, scrolled);
}
