// What headquarters does with the page: bulletins, and the fleet.

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { call, list, splitmesh, until } from "./network.js";

setUp(10);

test("a bulletin goes to all offices only when that is picked, passes over a full one, and shows who has it", async (context) => {
  const [hq, full] = [network.office(1), network.office(10)];
  await network.restart(hq, () =>
    appendFileSync(join(hq.dir, "settings.toml"), "\noutbox_messages_per_recipient = 2\n"),
  );
  // A message that had arrived would give way.
  process.kill(full.pid, "SIGSTOP");
  context.after(() => process.kill(full.pid, "SIGCONT"));
  await call(hq, `messages?to=${full.name}`, { method: "POST", body: "waiting" });
  const tab = await open(hq);
  await tab.write({ subject: "New radio hours", text: "From Monday, 07:00." });
  await tab.attach({ name: "hours.pdf", mimeType: "application/pdf", buffer: Buffer.from("hours") });
  await tab.to.fill("all off");
  await tab.page.getByRole("option", { name: /^All offices Bulletin/ }).waitFor();
  await tab.to.press("Enter");
  assert.equal(await tab.page.locator("#chosen li").count(), 0);
  await tab.to.press("ArrowDown");
  await tab.inspect("recipients");
  await tab.to.press("Enter");
  await tab.sees("Bulletin to 9 offices");
  await tab.press("Send");
  await tab.read("New radio hours");
  await tab.sees("Arrived at 8 of 9 offices");
  await tab.sees("passed it over", tab.reader.getByRole("listitem").filter({ hasText: "office-10" }));
  await tab.sees("1 failed");
  await tab.sees("Failed for some offices", tab.rows.first());
  await tab.reader.getByText("Which ones").click();
  await tab.sees(/office-2, .* office-9/);
  await tab.inspect("bulletin");
  assert.deepEqual(
    (await list(network.office(9), "inbox")).map(({ filename, priority }) => [filename, priority]),
    [
      [null, "normal"],
      ["hours.pdf", "normal"],
    ],
  );

  await tab.press("Send again");
  await tab.sees("office-10", tab.page.locator("#chosen"));
  assert.equal(await tab.page.locator("#chosen li").count(), 1);
});

test("the fleet shows only at an observer and to a token that may see it, with the offices in trouble first", async () => {
  const hq = network.office(1);
  /** @param {string} rights */
  const openAs = (rights) => open(hq, { token: splitmesh(hq, ["token", "create", rights, "--can", rights]) });
  /** @param {import("./browser.js").Tab} tab */
  const offersFleet = (tab) =>
    tab.sees("Ready to send").then(() => tab.page.getByRole("link", { name: "Offices" }).isVisible());
  assert.equal(await offersFleet(await open(hq)), false);
  splitmesh({ ...hq, dir: join(network.dir, "keys", "delegate") }, [
    "delegate",
    "observer",
    hq.name,
    "--office",
    hq.dir,
  ]);
  assert.equal(await offersFleet(await openAs("read")), false);
  await until(async () => !(await (await call(hq, "fleet")).text()).includes(`"last_contact":null`));
  await (await openAs("metrics")).sees("10 of 10 offices report that all is well");

  const tab = await open(hq);
  tab.proxy.treat(/\/v1\/fleet/, (json) => {
    const { offices, relays, day } = JSON.parse(json);
    offices[4].trouble = "silent";
    offices[7].trouble = "disk_full";
    const more = Array.from({ length: 2990 }, (_, n) => ({ ...offices[1], name: `camp-${n}` }));
    return JSON.stringify({ offices: [...offices, ...more], relays, day });
  });
  await tab.folder("fleet");
  await tab.sees("2,998 of 3,000 offices");
  const rows = tab.page.locator("tbody tr");
  assert.match((await rows.allInnerTexts()).join(), /^office-8.*Disk full.*,office-5.*Silent.*,office-1/s);
  await tab.inspect("fleet");
  await tab.page.setViewportSize({ width: 360, height: 720 });
  await tab.inspect("fleet-phone");
  await tab.page.getByRole("searchbox").fill("camp 2989");
  assert.equal(await rows.count(), 1);
});

test("the fleet shows what is held up and which relays are down, and plots a day with its gap", async () => {
  const tab = await open(network.office(1));
  tab.proxy.treat(/\/v1\/fleet/, (json) => {
    const { offices, relays, day } = JSON.parse(json);
    offices[2].waiting = [{ to: "office-9", reason: "recipient_unreachable", messages: 3, waited_s: 840 }];
    relays[0].is_down = true;
    const steps = Array.from({ length: 289 }, (_, step) => step).filter((step) => step < 60 || step > 80);
    const samples = steps.map((step) => ({
      at: day.at(-1).at - 300 * (288 - step),
      wait_ms: { p50: 150 + (step % 7) * 10, p99: step > 180 && step < 200 ? 90_000 : 1200 + (step % 9) * 90 },
      waiting_messages: step > 170 && step < 190 ? 40 * (step - 170) : 3,
      offices_in_trouble: step > 170 && step < 190 ? 4 : 0,
      relays_down: step > 170 && step < 185 ? 12 : 1,
    }));
    return JSON.stringify({ offices, relays, day: samples });
  });
  await tab.folder("fleet");
  await tab.sees("9 of 10 offices");
  await tab.sees(/office-3.*Mail held up.*office-9 \(3\) · 14 min.* · not online/s, tab.page.locator("tbody"));
  await tab.sees(/Relays out of reach: \S+ \(.+\)/);
  await tab.sees(/p50 160 ms\s+p99 1.2 sec/);
  const lines = await tab.page.locator(".plot path:not(.grid)").evaluateAll((all) => all.map((it) => it.outerHTML));
  assert.deepEqual(
    lines.map((line) => [line.match(/M\d/g)?.length, line.match(/L\d/g)?.length]),
    Array(5).fill([2, 266]),
  );
  await tab.inspect("fleet-day");
  await tab.page.setViewportSize({ width: 360, height: 720 });
  await tab.inspect("fleet-day-phone");
});

test("a bulletin can go to the offices of a group, though sites of one office are named like it", async () => {
  for (const number of [1, 2, 3]) network.enrol(network.office(number), "--group=kenya");
  for (const number of [2, 3, 4])
    network.enrol(network.office(number), `--site=kenya-${number}`, `--new-site=kenya-${number}`);
  network.enrol(network.office(2), "--group=none");
  network.enrol(network.office(4), "--group=kenya");
  const tab = await open(network.office(1));
  await tab.write({});
  await tab.to.fill("kenya");
  await tab.page.getByRole("option", { name: "group kenya" }).click();
  await tab.sees("Bulletin to 2 offices", tab.page.locator("#chosen"));
});

test("a draft to a group goes to those who are in it when it is sent, and to those who were chosen by name", async () => {
  const sender = network.office(2);
  /** @type {(numbers: number[], group: string) => Promise<void>} */
  const put = async (numbers, group) => {
    for (const number of numbers) network.enrol(network.office(number), `--group=${group}`);
    const expected = await (await call(network.office(1), "offices")).text();
    await until(async () => (await (await call(sender, "offices")).text()) === expected);
  };
  await put([5, 6, 7], "security");
  const tab = await open(sender);
  await tab.write({ to: ["security", "office-7"], subject: "Convoy route" });
  await tab.sees("Draft saved");
  await put([6, 7], "none");
  await put([8], "security");
  await tab.page.reload();
  await tab.sees("Draft saved");
  await tab.inspect("group");
  await tab.press("Send");
  await tab.sees("Your message is stored");
  const sent = (await list(sender, "messages")).filter(({ subject }) => subject === "Convoy route");
  assert.deepEqual(sent.map(({ to }) => to).sort(), ["office-5", "office-7", "office-8"]);
});
