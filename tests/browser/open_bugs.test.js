// The page's known issues. With a fix, make its test a plain one, in the file of its subject.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { beforeEach } from "node:test";
import { chromium } from "playwright-core";
import { executablePath, expectedToFail, isFirefox, network, open, setUp } from "./browser.js";
import { emptyInbox, items, person, splitmesh } from "./network.js";

setUp();

const sender = () => network.office(1);
const recipient = () => network.office(2);

beforeEach(() => emptyInbox(recipient()));

expectedToFail("a letter to a mistyped channel is not called delivered", "it reads Delivered", async (bug) => {
  const [owner, chen] = [person(sender(), "typist"), person(recipient(), "chen")];
  const tab = await open(owner, owner);
  await tab.write({ to: ["office-2"], subject: "For Chen" });
  await tab.channel.fill("Chen");
  await tab.press("Send");
  await tab.sees(/^(Delivered|Turned down|Not delivered)$/, tab.rows);
  const hasIt = (await items(chen, "inbox")).some(({ subject }) => subject === "For Chen");
  assert.ok(hasIt || !(await tab.rows.getByText("Delivered", { exact: true }).isVisible()), bug);
});

// Only Chromium's driver keeps a profile.
if (!isFirefox) {
  expectedToFail("the browser's history has no link that works", "a link in it opens the inbox", async (bug) => {
    const [profile, link] = [join(network.dir, "profile"), splitmesh(recipient(), ["page"])];
    const args = ["--disable-gpu", "--disable-quic"];
    const browser = await chromium.launchPersistentContext(profile, { executablePath, args });
    try {
      const page = await browser.newPage();
      await page.goto(link);
      await page.getByText("No messages").waitFor();
    } finally {
      await browser.close();
    }
    const kept = readFileSync(join(profile, "Default/History"), "latin1").includes(link);
    const tab = await open(recipient(), { token: kept ? (link.split("#token=")[1] ?? "") : "" });
    await tab.sees(/No messages|needs its link/);
    assert.ok(!(await tab.page.getByText("No messages").isVisible()), bug);
  });
}
