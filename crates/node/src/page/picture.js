// A message's shares by operator, against the most that reveal nothing.

/** @import { Exposure } from "./api.js" */
import { el } from "./dom.js";

/**
 * @param {string} name
 * @param {number} shares
 * @param {number} cap
 * @param {string} className
 */
function bar(name, shares, cap, className = "") {
  const fill = el("span", "fill");
  fill.style.width = `${(100 * shares) / cap}%`;
  return [el("span", `name ${className}`, name), el("span", `track ${className}`, fill, String(shares))];
}

/** @param {Exposure} exposure */
export function picture({ z, k, worst_coalition, by_operator }) {
  const verdict = worst_coalition <= z ? "Even they learn nothing." : "They could learn part of this message.";
  return el(
    "figure",
    "",
    el(
      "figcaption",
      "",
      `This message travels as shares, through relays run by different operators. Any ${z} shares reveal nothing ` +
        `about it, and it takes ${z + k} to rebuild it. The bars show the most that each operator can ever see.`,
    ),
    el(
      "div",
      "shares",
      el("span"),
      el("span", "track limit", `Safe up to ${z} shares`),
      ...by_operator.flatMap(({ operator, shares }) => bar(operator, shares, z)),
      ...bar("Worst case", worst_coalition, z, "worst"),
    ),
    el(
      "p",
      "hint",
      `The worst case is one whole operator and a set number of other relays, all spying together. ${verdict}`,
    ),
  );
}
