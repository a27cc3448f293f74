// Numbers and lists as people read them.
"use strict";

const NOTHING = "–";
// The longest list that a sentence holds.
const MOST_NAMED = 4;

/**
 * Such as "1,200,000".
 * @param {number} number
 */
function commas(number) {
  return Math.round(number).toLocaleString("en-US");
}

/**
 * With three significant digits, or all its whole ones.
 * @param {number} number
 */
function figure(number) {
  return Math.abs(number) >= 100 ? commas(number) : `${Number(number.toPrecision(3))}`;
}

/**
 * Cut off, never rounded up to 100% or to a promise.
 * @param {number | null} share
 * @param {number} leastDecimals
 */
function percent(share, leastDecimals = 2) {
  if (share === null) return NOTHING;
  if (share <= 0 || share >= 1) return share <= 0 ? "0%" : "100%";
  const decimals = Math.min(Math.max(leastDecimals, Math.ceil(-Math.log10(share * 100))), 10);
  const steps = 100 * 10 ** decimals;
  const nearest = Math.round(share * steps);
  const whole = nearest / steps > share ? nearest - 1 : nearest;
  return `${(whole / 10 ** decimals).toFixed(decimals)}%`;
}

/**
 * Like percent(), with enough digits to show how far below 100% it is.
 * @param {number} share
 */
function finePercent(share) {
  return percent(share, Math.max(2, Math.ceil(-Math.log10(1 - share)) - 1));
}

/**
 * A setting or an axis's mark, such as "99.995%".
 * @param {number} share
 */
function exactPercent(share) {
  return `${Number((share * 100).toPrecision(15))}%`;
}

/** @param {number} rate */
function kbps(rate) {
  return `${figure(rate)}\u00a0kbit/s`;
}

/** @param {number} time */
function milliseconds(time) {
  return `${figure(time)}\u00a0ms`;
}

/**
 * Such as "12.05 s" or "45 min 30 s".
 * @param {number} seconds
 * @returns {string}
 */
function duration(seconds) {
  if (seconds < 120) return `${Number(seconds.toFixed(2))}\u00a0s`;
  const whole = Math.round(seconds);
  const minutes = `${commas(Math.floor(whole / 60))}\u00a0min`;
  return whole % 60 > 0 ? `${minutes} ${duration(whole % 60)}` : minutes;
}

/**
 * Such as "1 phone" or "4,000 phones".
 * @param {number} count
 * @param {string} noun
 */
function counted(count, noun) {
  return `${commas(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Such as "a, b and 3 more".
 * @template {Content} T
 * @param {T[]} items
 * @param {number} most
 * @returns {(T | string)[]}
 */
function listed(items, most = Infinity) {
  const shown = items.length > most
    ? [...items.slice(0, most - 1), `${items.length - most + 1} more`]
    : items;
  return shown.flatMap((item, at) =>
    (at === 0 ? [item] : [at < shown.length - 1 ? ", " : " and ", item]));
}
