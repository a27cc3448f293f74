// One note that follows the pointer or a finger.
"use strict";

function hideTooltip() {
  document.querySelector(".tooltip")?.remove();
}

/**
 * @param {Element} target
 * @param {(x: number, y: number) => Content[] | null} linesAt From the target's top left corner.
 */
function withTooltip(target, linesAt) {
  /** @param {Event} event */
  const follow = (event) => {
    const box = target.getBoundingClientRect();
    const [x, y] = event instanceof MouseEvent
      ? [event.clientX, event.clientY]
      : [box.left, box.bottom];
    hideTooltip();
    const lines = linesAt(x - box.left, y - box.top);
    if (!lines) return;
    const tip = element("div.tooltip", ...lines.map((line) => element("div", line)));
    document.body.append(tip);
    const { clientWidth, clientHeight } = document.documentElement;
    const top = y + 16 + tip.offsetHeight < clientHeight ? y + 16 : y - 12 - tip.offsetHeight;
    tip.style.left = `${Math.max(4, Math.min(x + 12, clientWidth - tip.offsetWidth - 4))}px`;
    tip.style.top = `${Math.max(4, top)}px`;
  };
  for (const kind of ["pointermove", "click", "focus"]) target.addEventListener(kind, follow);
  for (const kind of ["pointerleave", "blur"]) target.addEventListener(kind, hideTooltip);
}

addEventListener("scroll", hideTooltip);
