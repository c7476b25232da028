// What headquarters does with the page: bulletins, and the fleet.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { binary, call, list, splitmesh, until } from "./network.js";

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
    const { offices } = JSON.parse(json);
    offices[4].trouble = "silent";
    offices[7].trouble = "disk_full";
    const more = Array.from({ length: 2990 }, (_, n) => ({ ...offices[1], name: `camp-${n}` }));
    return JSON.stringify({ offices: [...offices, ...more] });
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

test("a bulletin can go to the offices of a group", async () => {
  const hq = network.office(1);
  const { offices } = JSON.parse(execFileSync(binary, ["roster", "show", hq.dir, "--json"]).toString());
  const enrol = ["delegate", "enrol", "--dir", join(network.dir, "keys", "delegate"), "--office", hq.dir];
  for (const { name, key } of offices.slice(0, 3))
    execFileSync(binary, [...enrol, name, "--key", key, "--group=kenya"]);
  const tab = await open(hq);
  await tab.write({ to: ["kenya"] });
  await tab.sees("Bulletin to 2 offices", tab.page.locator("#chosen"));
});
