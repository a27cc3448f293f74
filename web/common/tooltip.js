// One note that follows the pointer or a finger.
"use strict";

/**
 * What each target says at a place, which is measured from its top left corner.
 * @typedef {(x: number, y: number) => Content[] | null} TooltipLines
 * @type {WeakMap<Element, TooltipLines>}
 */
const tooltips = new WeakMap();

/** @type {{target: Element, x: number, y: number, scrolled: number} | undefined} */
let shownTooltip;

function hideTooltip() {
  document.querySelector(".tooltip")?.remove();
  shownTooltip = undefined;
}

/** @param {Element} target @param {number} x @param {number} y From its top left corner. */
function showTooltip(target, x, y) {
  hideTooltip();
  const lines = tooltips.get(target)?.(x, y);
  if (!lines) return;
  shownTooltip = { target, x, y, scrolled: scrollY };
  const tip = element("div.tooltip", ...lines.map((line) => element("div", line)));
  document.body.append(tip);
  const box = target.getBoundingClientRect();
  const { clientWidth, clientHeight } = document.documentElement;
  const below = box.top + y + 16;
  const top = below + tip.offsetHeight < clientHeight ? below : box.top + y - 12 - tip.offsetHeight;
  const left = Math.min(box.left + x + 12, clientWidth - tip.offsetWidth - 4);
  tip.style.left = `${Math.max(4, left)}px`;
  tip.style.top = `${Math.max(4, top)}px`;
}

/** @param {Element} target @param {TooltipLines} linesAt */
function withTooltip(target, linesAt) {
  tooltips.set(target, linesAt);
  /** @param {Event} event */
  const follow = (event) => {
    const { left, top, height } = target.getBoundingClientRect();
    if (event instanceof MouseEvent) showTooltip(target, event.clientX - left, event.clientY - top);
    else showTooltip(target, 0, height);
  };
  for (const kind of ["pointermove", "click", "focus"]) target.addEventListener(kind, follow);
  for (const kind of ["pointerleave", "blur"]) target.addEventListener(kind, hideTooltip);
}

// A target that was made anew elsewhere never hears the pointer leave.
addEventListener("pointermove", hideTooltip, { capture: true });
// Making the page anew scrolls it there and back.
addEventListener("scroll", () => scrollY !== shownTooltip?.scrolled && hideTooltip());
