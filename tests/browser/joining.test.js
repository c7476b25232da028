// The first-run page: from an invitation to the first letter, and the passphrase after a restart.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { network, newTab, setUp } from "./browser.js";
import { binary, list, splitmesh, until } from "./network.js";

const PASSPHRASE = "five random words or more";

setUp(2);

/** On a loopback host of this process's own, since any other test could be given a port of 127.0.0.1 meanwhile. */
async function freeAddress() {
  const host = `127.${128 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
  const server = createServer().listen(0, host);
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await new Promise((resolve) => server.close(resolve));
  return `${host}:${port}`;
}

/** @param {string[]} args */
function delegate(...args) {
  return splitmesh({ ...network.office(1), dir: join(network.dir, "keys", "delegate") }, ["delegate", ...args]);
}

async function openReception() {
  const [address, dir] = [await freeAddress(), join(network.dir, "reception")];
  const key = `${execFileSync(binary, ["key", "show", "--dir", join(network.dir, "keys", "delegate")])}`.trim();
  execFileSync(binary, ["init", "reception", "--dir", dir, "--delegate", key, "--listen", address]);
  network.spawn(["reception", "--dir", dir]);
  await until(() =>
    Promise.resolve()
      .then(() => delegate("reception", address))
      .catch(() => null),
  );
}

/**
 * With a port that is held for it, as the package does.
 * @param {string} address
 * @param {string} dir
 */
async function startOffice(address, dir) {
  const office = spawn("systemd-socket-activate", ["-l", address, binary, "office", "--dir", dir], { stdio: "ignore" });
  const ended = once(office, "exit");
  network.children.push({ process: office, ended });
  await until(() => fetch(`http://${address}/`).catch(() => null));
  return () => office.kill() && ended;
}

test("an invitation leads to the mail, and a restart to the passphrase", async () => {
  await openReception();
  const [address, dir, headquarters] = [await freeAddress(), join(network.dir, "goma"), network.office(1)];
  const [withdrawn] = [delegate("invite", "Goma"), delegate("invite", "Goma", "--withdraw")];
  const line = delegate("invite", "Goma");
  mkdirSync(dir);
  const stop = await startOffice(address, dir);
  const tab = await newTab({ api: `http://${address}`, token: line }, { width: 360 });
  const { page } = tab;
  await page.goto(tab.proxy.url);

  await page.locator("#user").fill("amina");
  for (const [text, words] of Object.entries({ [line.slice(0, -5)]: /not a whole/, [withdrawn]: /withdrawn/ })) {
    await page.getByLabel("Invitation").fill(text);
    await tab.press("Continue");
    await tab.sees(words);
  }
  await tab.inspect("invitation");
  await page.getByLabel("Invitation").fill(line);
  await tab.press("Continue");

  for (const again of ["something else", PASSPHRASE]) {
    await page.locator("#chosen").fill(PASSPHRASE);
    await page.locator("#again").fill(again);
    await page.locator("#again").press("Enter");
    await tab.sees(again === PASSPHRASE ? "Read this code to headquarters" : /The two differ/);
  }
  await page.locator("#language").selectOption("ar");
  await tab.inspect("code");
  await page.locator("#language").selectOption("en");
  delegate("approve", await page.locator("#code").innerText(), "--office", headquarters.dir);

  await tab.sees("This office has joined");
  await tab.inspect("joined");
  const token = await page.locator("#link").innerText();
  await tab.press(/open the mail/);
  await tab.sees("Signed in as amina");
  const stored = await tab.stored();
  assert.ok(![line, token, PASSPHRASE].some((secret) => stored.includes(secret)));
  await tab.write({ to: [headquarters.name], subject: "We are in", text: "Hello" });
  await tab.press("Send");
  await until(async () => (await list(headquarters, "inbox")).some(({ from }) => from === "Goma"));

  await stop();
  await startOffice(address, dir);
  await page.goto(tab.proxy.url);
  await page.locator("#secret").fill("some other long words");
  await tab.press("Unlock");
  await tab.sees(/not this office's passphrase/);
  await tab.inspect("passphrase");
  await page.locator("#secret").fill(PASSPHRASE);
  await tab.press("Unlock");
  await tab.signIn({ token });
});
