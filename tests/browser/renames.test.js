// A letter goes to the office that was chosen, whatever that is called by then.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { binary, call, deliver, list, until } from "./network.js";

setUp();

/**
 * @param {string} from
 * @param {string} to
 */
async function rename(from, to) {
  const [delegate, office] = [join(network.dir, "keys/delegate"), network.office(1)];
  execFileSync(binary, ["delegate", "rename", "--dir", delegate, from, to, "--office", office.dir], { stdio: "pipe" });
  await until(async () => (await (await call(office, "offices")).text()).includes(`"${to}"`));
}

test("an open draft, a reply and an open list of offices all follow a renamed office, and so does search", async () => {
  const [own, meant, heir] = [network.office(1), network.office(2), network.office(3)];
  await deliver(meant, own, { subject: "Question" });
  const [reopened, replying, choosing] = [await open(own), await open(own), await open(own)];
  await reopened.write({ to: ["office-2"], subject: "Reopened" });
  await reopened.sees("Draft saved");
  await reopened.folder("drafts");
  await reopened.rows.getByRole("link").click();
  await reopened.sees("Draft saved");
  await replying.read("Question");
  await choosing.write({ subject: "Chosen" });
  await choosing.to.fill("office-2");
  await choosing.page.getByRole("option", { name: "office-2" }).waitFor();
  replying.proxy.treat(/GET \/v1\/mail/, "drop request");

  await rename("office-2", "Goma");
  await rename("office-3", "office-2");
  await choosing.page.getByRole("option", { name: "office-2" }).click();
  await replying.press("Reply");
  for (const tab of [reopened, replying, choosing]) {
    await tab.text.fill("For your eyes only.");
    await tab.press("Send");
  }
  const arrived = async () => [(await list(meant, "inbox")).length, (await list(heir, "inbox")).length];
  await until(async () => (await arrived()).reduce((sum, count) => sum + count) === 3);
  assert.deepEqual(await arrived(), [3, 0]);
  assert.equal((await (await call(own, "mail?folder=inbox&search=goma")).json()).items.length, 1);
});
