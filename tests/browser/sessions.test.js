// What stands for a token in the browser: how long it lasts, and what it opens.

/** @import { Office } from "./network.js" */
/** @import { Session } from "../../crates/api/src/page/link.js" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { renameSync, rmSync } from "node:fs";
import { test } from "node:test";
import { asksForToken, network, open, setUp, tokenField, unlock } from "./browser.js";
import { call, deliver, FAKE_TIME, items, person, splitmesh, until } from "./network.js";

setUp(2);

const office = () => network.office(1);

/** @param {number} seconds How far its clock is then ahead. */
function restartAt(seconds) {
  return network.restart(office(), () => {}, { ...FAKE_TIME, FAKETIME: `${seconds < 0 ? "" : "+"}${seconds}` });
}

/**
 * @param {Office} owner
 * @returns {Promise<Session>}
 */
async function sessionOf(owner) {
  return (await call(owner, "session", { method: "POST" })).json();
}

/** @param {string} credential */
async function status(credential, path = "mail?folder=inbox", method = "GET") {
  return (await fetch(`${office().api}/v1/${path}`, { method, headers: { Authorization: `Bearer ${credential}` } }))
    .status;
}

test("a credential outlives a restart, and lapses after five minutes whichever way the clock goes", async () => {
  await restartAt(0);
  const sessions = [await sessionOf(office()), await sessionOf(person(office(), "lapses"))];
  for (const [seconds, expected] of /** @type {const} */ ([
    [120, 200],
    [301, 401],
    [-600, 401],
  ])) {
    await restartAt(seconds);
    for (const { credential } of sessions) {
      assert.deepEqual([await status(credential), await status(credential, "session", "POST")], [expected, expected]);
    }
  }
});

test("a session has only its token's mail, manages nothing, and ends with the token", async () => {
  const [own, scoped] = [await sessionOf(office()), await sessionOf(person(office(), "ends"))];
  const id = await deliver(office(), office(), { channel: "other" });
  assert.deepEqual(
    [await status(own.credential, `mail/${id}`), await status(scoped.credential, `mail/${id}`)],
    [200, 404],
  );
  for (const path of ["tokens", "backup", "audit"]) assert.equal(await status(own.credential, path), 403, path);
  assert.notEqual(own.key, scoped.key);

  const [, start, end, session, rest = ""] = scoped.credential.split("~");
  for (const altered of [
    `page~${start}~${end}0~${session}~${rest}`,
    `page~${start}~${end}~1~${rest}`,
    `page~${start}~${end}~${session}~.${rest.split(".").at(-1)}`,
    "page~~~~.",
  ])
    assert.equal(await status(altered), 401, altered);

  splitmesh(office(), ["token", "revoke", "ends"]);
  person(office(), "ends");
  assert.deepEqual([await status(scoped.credential), await status(scoped.renewal)], [401, 401]);
});

test("an open page outlasts a long outage, and one that has not run for that long asks for the token", async () => {
  await restartAt(0);
  const owner = person(office(), "waits");
  const tab = await open(owner, owner);
  await deliver(office(), office(), { subject: "Wanted" });
  await tab.page.reload();
  await tab.write({});
  await restartAt(3600);
  await tab.text.fill("after the outage");
  await tab.sees("Draft saved");

  // The laptop is closed for an hour, with words and an Undo that the office does not have.
  await tab.folder("inbox");
  await tab.page.getByLabel("Select Wanted").check();
  await tab.press("Remove");
  await tab.sees("You can put it back");
  await tab.write({});
  tab.proxy.treat(/./, "drop request");
  await tab.press("Undo");
  await tab.text.fill("before the sleep");
  await tab.page.evaluate("{ const now = Date.now; Date.now = () => now() + 3600_000; } 0");
  await restartAt(7200);
  tab.proxy.heal();
  await tab.sees("Ask whoever looks after this computer");
  await tab.signIn(owner);
  await tab.sees("Draft saved");
  assert.equal(await tab.text.inputValue(), "before the sleep");
  await until(async () => (await items(owner, "inbox")).some(({ subject }) => subject === "Wanted"));
});

test("a laptop that wakes out of the office's reach shows no mail", async () => {
  const owner = person(network.office(2), "sleeps");
  await deliver(owner, owner, { channel: "sleeps", subject: "A patient" });
  const tab = await open(owner, owner);
  await tab.read("A patient");
  tab.proxy.treat(/./, "drop request");
  await tab.sees("Not answering");
  await tab.page.evaluate("{ const now = Date.now; Date.now = () => now() + 3600_000; } 0");
  await tab.sees("This page needs your token");
  assert.doesNotMatch(await tab.page.content(), /patient/);
  // By the office's clock no time has passed, so the laptop's was only corrected.
  tab.proxy.heal();
  await tab.sees("A patient", tab.reader);
});

test("a session ends with its token's suspension, and resuming the token does not bring it back", async () => {
  const owner = person(network.office(2), "suspended");
  const [tab, { renewal }] = [await open(owner, owner), await sessionOf(owner)];
  // A folder that has been put back from a copy suspends its tokens.
  await network.restart(network.office(2), () => {
    execFileSync("cp", ["-a", owner.dir, `${owner.dir}.copy`]);
    rmSync(owner.dir, { recursive: true });
    renameSync(`${owner.dir}.copy`, owner.dir);
  });
  await tab.sees("This page needs your token");
  splitmesh(owner, ["token", "resume", "suspended"]);
  await assert.rejects(sessionOf({ ...owner, token: renewal }), /401/);
  await tab.signIn(owner);
});

test("signing out also locks a tab whose page is not running just then", async () => {
  const amina = person(network.office(1), "unloaded");
  const tab = await open(amina, amina);
  const [other] = await Promise.all([
    tab.page.context().waitForEvent("page"),
    tab.page.evaluate(() => void window.open("/", "", "noopener")),
  ]);
  await unlock(other, amina.token);
  await other.getByText("Ready to send").waitFor();
  // As in a tab that the browser has unloaded to save memory.
  const loading = tab.proxy.hold(/main\.js/);
  await other.evaluate(() => void setTimeout(() => location.reload()));
  await loading.caught;
  tab.proxy.heal();
  await tab.press("Sign out");
  await until(async () => !(await tab.stored().catch(() => "page~")).includes("page~"));
  loading.release("pass");
  assert.ok(await asksForToken(other), "it shows her mail");
});

test("signing out ends a copy of the credential, also over a restart, and no other session of that token", async () => {
  await restartAt(0);
  const owner = person(office(), "copied");
  const [tab, elsewhere] = [await open(owner, owner), await sessionOf(owner)];
  const copy = /page~[^"\\]+/.exec(await tab.stored())?.[0] ?? "";
  const renewed = await sessionOf({ ...owner, token: copy });
  await tab.page.reload();
  await tab.page.getByText("Ready to send").waitFor();
  assert.equal(await status(renewed.renewal), 200);
  // The page would take an office that is slow for one that is out of reach, and not wait for it.
  await tab.page.evaluate("window.setTimeout = () => 0; 0");
  await tab.press("Sign out");
  await tokenField(tab.page).waitFor();
  await restartAt(0);
  for (const credential of [copy, renewed.credential, renewed.renewal])
    assert.deepEqual([await status(credential), await status(credential, "session", "POST")], [401, 401]);
  assert.equal(await status(elsewhere.credential), 200);
});

test("one can sign out of a reloaded page that the office has not answered", async () => {
  const tab = await open(network.office(1));
  tab.proxy.treat(/v1/, "bad gateway");
  await tab.page.reload();
  await tab.sees("Not answering");
  assert.ok(await tab.page.locator("#sign-out").isVisible(), "there is no Sign out");
  await tab.press("Sign out");
  tab.proxy.heal();
  await tab.sees("This page needs your token");
});
