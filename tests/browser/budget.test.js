// A spent monthly budget, as staff at both ends see it, and the month's turn on a running office.

import { appendFileSync, mkdtempSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { FAKE_TIME } from "./network.js";

// The month goes by the relays' time, so the whole network shares this clock.
const folder = mkdtempSync(join(tmpdir(), "splitmesh-clock-"));
const clock = join(folder, "clock");
const env = { ...FAKE_TIME, FAKETIME_TIMESTAMP_FILE: clock, FAKETIME_CACHE_DURATION: "1" };

/** @param {string} date */
function setDate(date) {
  writeFileSync(`${clock}.next`, `+${Math.round((Date.parse(`${date}T12:00Z`) - Date.now()) / 1000)}`);
  renameSync(`${clock}.next`, clock);
}

setDate("2040-01-31");
setUp(3, { env });
after(() => rmSync(folder, { recursive: true }));

test("mail waits for a spent budget in plain words at both ends, and goes by itself when the month turns", async () => {
  const office = network.office(1);
  const spendBudget = () => {
    appendFileSync(join(office.dir, "settings.toml"), "monthly_budget_mb = 1000\n");
    const counts = { "2040-01": { sent_bytes: 0, received_bytes: 900 * 2 ** 20 } };
    writeFileSync(join(office.dir, "data/traffic.json"), JSON.stringify(counts));
  };
  await network.restart(office, spendBudget, env);

  const [metered, other] = [await open(office), await open(network.office(2))];
  const ends = /** @type {const} */ ([
    [metered, "office-2", "This office has used up its data for the month"],
    [other, "office-1", "The other office has used up its data for the month"],
  ]);
  for (const [tab, to, reason] of ends) {
    await tab.write({ to: [to], subject: "Held" });
    // Too large to arrive before its sender hears of the budget.
    await tab.attach({ name: "film.bin", mimeType: "application/octet-stream", buffer: Buffer.alloc(2 ** 20) });
    await tab.press("Send");
    await tab.folder("sent");
    await tab.read("Held");
    await tab.sees(reason);
  }
  await metered.sees("Only urgent mail", metered.page.locator("header"));
  setDate("2040-02-01");
  for (const [tab] of ends) await tab.sees("It is in the other office's inbox");
});
