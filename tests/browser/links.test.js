// The link and its token: what it opens, and what a wrong one cannot do.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { asksForToken, executablePath, isFirefox, network, open, setUp, tokenField, unlock } from "./browser.js";
import { call, deliver, PATIENCE_MS, person, splitmesh, until } from "./network.js";

setUp();

/**
 * Acts while no request has had its proof and is yet to come, since such a one is as good as sent.
 * @param {import("./proxy.js").Proxy} proxy
 * @param {() => unknown} action
 * @returns {Promise<number>} The tokens seen by then.
 */
async function betweenRequests(proxy, action) {
  const act = () => (action(), proxy.tokensSeen);
  return until(() => (proxy.challengesSeen > proxy.tokensSeen ? undefined : act()));
}

test("the page shows nothing without its token, and keeps the token out of the address bar", async () => {
  for (const token of ["", "wrong"]) {
    const tab = await open(network.office(1), { token });
    await tab.sees("This page needs your token");
    assert.doesNotMatch(await tab.page.content(), /office-1/);
    await tab.inspect("locked");
  }
  const tab = await open(network.office(1));
  await tab.sees("Ready to send");
  assert.equal(tab.page.url(), `${tab.proxy.url}/#inbox`);
  await tab.page.reload();
  await tab.sees("No messages");
});

test("Back stays on the page", async () => {
  await deliver(network.office(1), network.office(2), { subject: "Kept" });
  const tab = await open(network.office(2));
  await tab.read("Kept");
  await tab.folder("sent");
  await tab.page.evaluate(() => history.back());
  await tab.sees("Kept", tab.reader);
  await tab.page.evaluate(() => history.back());
  await tab.sees("Choose a message");
  await tab.page.reload();
  await tab.lists(["Kept"]);
});

test("a token opens only its channels and actions, and its mail leaves the page when it is revoked", async () => {
  const office = network.office(3);
  for (const channel of ["security", "health"])
    await deliver(network.office(1), office, { channel, subject: `On ${channel}` });
  /** @param {string[]} args */
  const openAs = (...args) => open(office, { token: splitmesh(office, ["token", "create", ...args]) });
  await (await openAs("graphs", "--can", "metrics")).sees("does not allow reading or sending");

  const clerk = await openAs("clerk", "--can", "send", "--channel", "health");
  await clerk.write({ to: ["office-1"], text: "on the token's channel" });
  await clerk.press("Send");
  await clerk.sees("health", clerk.rows.first());
  assert.deepEqual(await clerk.page.locator("nav a:visible").allInnerTexts(), ["Drafts", "Sent", "Removed"]);

  const nurse = await openAs("nurse", "--can", "read", "--channel", "health");
  await nurse.lists(["On health"]);
  await nurse.read("On health");
  assert.equal(await nurse.page.getByRole("button", { name: /^(Write|Reply|Forward)$/ }).count(), 0);
  splitmesh(office, ["token", "revoke", "nurse"]);
  await nurse.sees("This page needs your token");
  assert.doesNotMatch(await nurse.page.content(), /On health|office-1|office-3/);
});

test("staff with personal links write to each other, and a reply finds its author", async () => {
  /** @type {(number: number, name: string) => ReturnType<typeof open>} */
  const openAs = (number, name) => {
    const args = ["token", "create", name, "--can", "send,read", "--read-channel", name];
    return open(network.office(number), { token: splitmesh(network.office(number), args) });
  };
  const [amina, john, colleague] = [await openAs(1, "amina"), await openAs(2, "john"), await openAs(2, "wei")];
  await amina.write({ to: ["office-2"], subject: "Leave", text: "May I?" });
  await amina.page.locator("#channel").fill("john");
  await amina.press("Send");
  await john.lists(["Leave"]);
  await john.read("Leave");
  await john.sees("office-1 (amina)", john.reader);
  await john.press("Reply");
  await john.press("Send");
  await amina.folder("inbox");
  await amina.lists(["Re: Leave"]);

  await john.write({ to: ["office-2"], subject: "Lunch" });
  await john.page.locator("#channel").fill("wei");
  await john.press("Send");
  await colleague.lists(["Lunch"]);
  await john.sees("Re: Leave", john.rows);

  const headers = { "Meta-From": "<img src=x onerror=alert(1)>", [`Meta-${"n".repeat(400)}`]: "v".repeat(400) };
  await call(network.office(1), "messages?to=office-2&channel=wei&subject=Form", { method: "POST", headers });
  await colleague.read("Form");
  await colleague.sees(headers["Meta-From"], colleague.reader);
  await colleague.inspect("fields");
});

test("another program on the office's port is not given the token", async () => {
  const tab = await open(network.office(1));
  await tab.sees("Ready to send");
  const seen = await betweenRequests(tab.proxy, () => tab.proxy.treat(/./, "drop request"));
  await tab.sees("Not answering");
  tab.proxy.target = network.office(2).api;
  tab.proxy.heal();
  await tab.sees("This page needs your token");
  assert.equal(tab.proxy.tokensSeen, seen);
  tab.proxy.target = network.office(1).api;
  await tab.sees("Ready to send");
});

test("nor is one that takes the port between two requests, so that none fails", async () => {
  const tab = await open(network.office(1));
  await tab.sees("Ready to send");
  const seen = await betweenRequests(tab.proxy, () => (tab.proxy.target = network.office(2).api));
  await tab.sees("This page needs your token");
  assert.equal(tab.proxy.tokensSeen, seen);
  tab.proxy.target = network.office(1).api;
  await tab.sees("Ready to send");
});

test("a token with + and & in it opens the page", async () => {
  const office = network.office(3);
  office.token = "a+b&c=d%41#e/0123456789.abcdefghijklmnopqrstuvwxyz";
  await network.restart(office, () => writeFileSync(join(office.dir, "token"), office.token));
  await (await open(office)).page.getByRole("heading", { name: "office-3" }).waitFor();
});

test("a token in the address opens nothing, and is taken out of it", async () => {
  const office = network.office(1);
  const tab = await open(office, { token: "" });
  await tab.page.goto("about:blank");
  await tab.page.goto(`${tab.proxy.url}/#token=${office.token}`);
  await tab.sees("This page needs your token");
  assert.deepEqual([tab.page.url(), tab.proxy.tokensSeen], [`${tab.proxy.url}/`, 0]);
});

test("the browser stores no token, and the header says whose link is in use", async () => {
  const [office, amina] = [network.office(1), person(network.office(1), "named")];
  for (const [{ token }, header] of /** @type {const} */ ([
    [office, "The office's own link"],
    [amina, "Signed in as named"],
  ])) {
    const tab = await open(office, { token, width: 360 });
    await tab.page.reload();
    await tab.sees("Ready to send");
    assert.ok(!(await tab.stored()).includes(token.slice(-20)), "it stores the token");
    await tab.sees(header, tab.page.locator("header"));
    await tab.inspect("signed-in");
  }
});

test("signing out locks each tab of that link, and a reload does not open it", async () => {
  const amina = person(network.office(1), "signs-out");
  const tab = await open(amina, amina);
  const [other] = await Promise.all([
    tab.page.context().waitForEvent("page"),
    tab.page.evaluate(() => void window.open("/", "", "noopener")),
  ]);
  await unlock(other, amina.token);
  await other.getByText("Ready to send").waitFor();
  await tab.press("Sign out");
  for (const page of [tab.page, other]) {
    await tokenField(page).waitFor();
    await page.reload();
    await tokenField(page).waitFor();
  }
  assert.doesNotMatch(await tab.stored(), /page~/);
});

// Only Chromium's driver keeps a profile.
test("the browser's history has the page, and not its token", { skip: isFirefox }, async () => {
  const [profile, office] = [join(network.dir, "profile"), network.office(1)];
  const [address, token] = [
    splitmesh(office, ["page"]),
    splitmesh(office, ["token", "create", "guest", "--can", "send,read"]),
  ];
  const args = ["--disable-gpu", "--disable-quic"];
  const browser = await chromium.launchPersistentContext(profile, { executablePath, args });
  try {
    browser.setDefaultTimeout(PATIENCE_MS);
    const page = await browser.newPage();
    await page.goto(address);
    await unlock(page, "mistyped");
    await page.getByText("That token is old").waitFor();
    await unlock(page, token);
    await page.locator("#write").waitFor();
  } finally {
    await browser.close();
  }
  const history = readFileSync(join(profile, "Default/History"), "latin1");
  assert.ok(history.includes(address) && !history.includes(token) && !history.includes(office.token));
});

// Only Chromium's own protocol can press the browser's keys.
test("a closed tab that is opened again asks for a token", { skip: isFirefox }, async () => {
  const amina = person(network.office(2), "closes-her-tab");
  await deliver(network.office(1), amina, { channel: "closes-her-tab", subject: "For Amina" });
  const args = ["--disable-gpu", "--disable-quic"];
  const browser = await chromium.launchPersistentContext(join(network.dir, "reopening"), { executablePath, args });
  try {
    browser.setDefaultTimeout(PATIENCE_MS);
    const [keyboard, closed] = [await browser.newCDPSession(await browser.newPage()), await browser.newPage()];
    await closed.goto(amina.api);
    await unlock(closed, amina.token);
    await closed.getByText("For Amina").waitFor();
    await closed.close();
    const reopened = await until(async () => {
      // Ctrl+Shift+T. The browser itself sees only a key that has a native code.
      const key = { modifiers: 10, key: "T", code: "KeyT", windowsVirtualKeyCode: 84, nativeVirtualKeyCode: 28 };
      await keyboard.send("Input.dispatchKeyEvent", { type: "rawKeyDown", ...key });
      return browser.pages().find((page) => page.url().startsWith(amina.api));
    });
    assert.ok(await asksForToken(reopened), "it shows her mail");
  } finally {
    await browser.close();
  }
});
