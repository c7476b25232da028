// The page's known issues. With a fix, make its test a plain one, in the file of its subject.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { statSync } from "node:fs";
import { join } from "node:path";
import { beforeEach } from "node:test";
import { expectedToFail, isFirefox, network, open, setUp } from "./browser.js";
import { deliver, emptyInbox, items, person } from "./network.js";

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

// Only Chromium's driver turns the Back cache off.
if (!isFirefox)
  expectedToFail("words that a full disk refused outlast a visit to another site", "they are gone", async (bug) => {
    const office = network.office(3);
    await deliver(sender(), office, { filename: "film.mp4" }, "x".repeat(7_000_000));
    const tab = await open(office);
    await tab.read("film.mp4");
    execFileSync("prlimit", [`--pid=${office.pid}`, `--fsize=${statSync(join(office.dir, "data", "bodies")).size}:`]);
    await tab.write({ text: "no room for these words" });
    await tab.sees("disk is full", tab.page.locator("#compose"));
    await tab.page.goto("about:blank");
    await tab.page.goBack({ waitUntil: "commit" });
    await tab.sees(/This page needs your token|disk is full/);
    const kept = (await tab.text.inputValue()) + (await tab.page.evaluate(() => JSON.stringify(sessionStorage)));
    assert.ok(kept.includes("no room"), bug);
  });
