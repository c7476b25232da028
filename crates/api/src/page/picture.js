// A message's shares by operator, against the most that reveal nothing.

/** @import { Exposure } from "./api.js" */
import { el } from "./dom.js";
import { count, words } from "./language.js";

/**
 * @param {string} name
 * @param {number} shares
 * @param {number} cap
 * @param {string} className
 */
function bar(name, shares, cap, className = "") {
  const fill = el("span", "fill");
  fill.style.width = `${(100 * shares) / cap}%`;
  return [el("span", `name ${className}`, name), el("span", `track ${className}`, fill, count(shares))];
}

/** @param {Exposure} exposure */
export function picture({ kind, z, k, worst_coalition, by_operator }) {
  return el(
    "figure",
    "",
    el("figcaption", "", words.sharesCaption(count(z), count(z + k))),
    el(
      "div",
      "shares",
      el("span"),
      el("span", "track limit", words.safeUpTo(count(z))),
      ...by_operator.flatMap(({ operator, shares }) => bar(operator, shares, z)),
      ...bar(words.worstCase, worst_coalition, z, "worst"),
    ),
    el("p", "hint", `${words.worstCaseIs} ${worst_coalition <= z ? words.learnNothing : words.learnPart}`),
    ...(kind === "short" ? [el("p", "hint", words.restsOnCipher)] : []),
  );
}
