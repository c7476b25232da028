// A plot of the fleet's last day. Time runs from left to right in every language.

/** @import { Sample } from "./api.js" */
import { el } from "./dom.js";
import { timeOfDay } from "./language.js";

const DAY_S = 24 * 3600;
/** Samples come every five minutes while the observer is on. */
const LONGEST_STEP_S = 11 * 60;

/** @typedef {(sample: Sample) => number | undefined} Series */
/** @typedef {{ ticks: number[], height: (value: number) => number }} Scale Ticks are even, and heights from 0 to 1. */

/**
 * @param {number[]} values
 * @returns {Scale}
 */
export function linear(values) {
  const most = Math.max(2, ...values);
  const step = 10 ** Math.floor(Math.log10(most / 2));
  const top = 2 * step * Math.ceil(most / 2 / step);
  return { ticks: [top, top / 2, 0], height: (value) => value / top };
}

/**
 * One message for an office that was off would flatten all other waits on a linear scale.
 * @param {number[]} values
 * @returns {Scale}
 */
export function logarithmic(values) {
  const powers = (values.length > 0 ? values : [100]).map((value) => Math.log10(Math.max(value, 1)));
  const low = Math.floor(Math.min(...powers));
  const half = Math.max(1, Math.ceil((Math.max(...powers) - low) / 2));
  const height = (/** @type {number} */ value) => (Math.log10(Math.max(value, 1)) - low) / (2 * half);
  return { ticks: [2, 1, 0].map((halves) => 10 ** (low + halves * half)), height };
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 */
function shape(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

/**
 * The line breaks where nothing is known, and a lone sample is a dot.
 * @param {Sample[]} day
 * @param {Series} series
 * @param {Scale} scale
 * @param {number} end
 */
function path(day, series, scale, end) {
  let last = -Infinity;
  const steps = day.map((sample) => {
    const value = series(sample);
    const isJoined = sample.at - last <= LONGEST_STEP_S;
    last = value === undefined ? -Infinity : sample.at;
    if (value === undefined) return "";
    const [x, y] = [1 - (end - sample.at) / DAY_S, 1 - scale.height(value)].map((part) => (100 * part).toFixed(2));
    return isJoined ? `L${x} ${y}` : `M${x} ${y}h0.01`;
  });
  return steps.join("");
}

/**
 * @param {Sample[]} day
 * @param {{ title: string, lines: [Series, string?][], scaleOf: typeof linear, format: (value: number) => string }} how
 *   A line's name is shown with its present value.
 */
export function plot(day, { title, lines, scaleOf, format }) {
  const present = day.at(-1);
  if (!present) return null;
  const scale = scaleOf(lines.flatMap(([series]) => day.flatMap((sample) => series(sample) ?? [])));
  const canvas = shape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" });
  canvas.append(
    shape("path", { class: "grid", d: "M0 0H100M0 50H100M0 100H100" }),
    ...lines.map(([series], n) => shape("path", { class: `line-${n}`, d: path(day, series, scale, present.at) })),
  );
  const figures = lines.map(([series, name], n) => {
    const value = series(present);
    return el("span", `line-${n}`, name && `${name} `, el("b", "", value === undefined ? "–" : format(value)), " ");
  });
  const times = [1, 0.5, 0].map((ago) => el("bdi", "", timeOfDay(1000 * (present.at - ago * DAY_S))));
  const values = scale.ticks.map((tick) => el("bdi", "", format(tick)));
  const axes = el("div", "axes hint", el("div", "values", ...values), canvas, el("div", "times", ...times));
  Object.assign(axes, { dir: "ltr", ariaHidden: "true" });
  return el("figure", "plot", el("figcaption", "", el("div", "hint", title), ...figures), axes);
}
