// Times the page's lists at both ends of many messages: node tests/browser/time_search.js [COUNT]

/** @import { Office } from "./network.js" */
import { readFileSync } from "node:fs";
import { call, Network, until } from "./network.js";

const BATCH = 2000;
const total = Number(process.argv[2] ?? 100_000);
const network = new Network();

let state = 1;
/** A word from a vocabulary of 20,000, the first of which are the most common. */
function word() {
  state = (state * 48271) % 0x7fffffff;
  return `w${Math.floor(20_000 ** (state / 0x7fffffff)).toString(36)}x`;
}

/** @param {Office} office */
function megabytes(office) {
  return Math.round(Number(/VmRSS:\s*(\d+)/.exec(readFileSync(`/proc/${office.pid}/status`, "utf8"))?.[1]) / 1024);
}

/**
 * @param {Office} office
 * @param {string} query
 */
async function ask(office, query) {
  const start = performance.now();
  const { indexing, items } = await (await call(office, `mail?${query}`)).json();
  return { ms: Math.round(performance.now() - start), indexing, found: items.length };
}

/**
 * @param {Office} office
 * @param {string} folder
 */
async function time(office, folder) {
  const [before, start] = [megabytes(office), performance.now()];
  const first = await ask(office, `folder=${folder}`);
  while ((await ask(office, `folder=${folder}`)).indexing);
  const whole = Math.round(performance.now() - start);
  console.log(`${folder}: first page ${first.ms} ms, all indexed ${whole} ms, ${megabytes(office) - before} MB more`);
  for (const query of ["", "only=urgent", "search=needle", "search=w1x", "search=w", "search=w5x w9x office-1"]) {
    const answers = [];
    for (let n = 0; n < 5; n++) answers.push(await ask(office, `folder=${folder}&${query}`));
    const median = answers.sort((a, b) => a.ms - b.ms)[2];
    console.log(`  ${query || "newest"}: ${median?.ms} ms, ${median?.found} shown`);
  }
}

try {
  await network.start();
  const [sender, recipient] = [network.office(1), network.office(2)];
  for (let sent = 0; sent < total; sent += BATCH) {
    const body = new FormData();
    for (let n = sent; n < Math.min(total, sent + BATCH); n++) {
      body.append("office-2", Array.from({ length: 100 }, word).join(" ") + (n === 0 ? " needle" : ""));
    }
    await call(sender, `batch?subject=${word()}`, { method: "POST", body });
  }
  await until(async () => (await (await call(recipient, "status")).json()).store.inbox_messages === total, 900_000);
  await time(recipient, "inbox");
  await time(sender, "sent");
} finally {
  await network.stop();
}
