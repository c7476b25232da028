// When an office, its disk or the relays fail, the page tells the truth in plain words. The last test ends the network.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { call, deliver, list, until } from "./network.js";

setUp(4);

test("a paused office is not called ready, and what is cancelled just after its recipient stops may have arrived", async (context) => {
  const [sender, recipient] = [await open(network.office(1)), await open(network.office(3))];
  await sender.write({ to: ["office-3"], subject: "First contact" });
  await sender.press("Send");
  await recipient.sees("First contact");
  await recipient.sees("Ready to send");
  await sender.write({ to: ["office-3"], subject: "Second thoughts" });
  process.kill(network.office(3).pid, "SIGSTOP");
  context.after(() => process.kill(network.office(3).pid, "SIGCONT"));
  await sender.press("Send");
  await sender.read("Second thoughts");
  await sender.sees("How it is kept secret");
  await sender.press("Cancel sending");
  await sender.sees("It was cancelled. It may have arrived.");

  await recipient.sees("program is not answering");
  await recipient.seesNo("Ready to send");
  process.kill(network.office(3).pid, "SIGCONT");
  await recipient.sees("Ready to send");
});

test("a proxy's 502 and a cut answer get plain words, in sight, that go when the trouble does", async () => {
  const tab = await open(network.office(1), { width: 360 });
  for (const fate of /** @type {const} */ (["bad gateway", "cut answer"])) {
    await tab.sees("Ready to send");
    await tab.seesNo("not answering");
    tab.proxy.treat(/\/v1\//, fate);
    await tab.sees("program is not answering");
    assert.ok(((await tab.page.locator("#banner").boundingBox())?.y ?? Infinity) < 200);
    assert.doesNotMatch(await tab.page.locator("body").innerText(), /Unexpected|fetch|502|JSON/);
    await tab.inspect("outage");
    tab.proxy.heal();
  }
  await tab.seesNo("not answering");
});

test("a message that its recipient really lost is counted as failed, can be read, and is sent again", async () => {
  const [sender, recipient] = [network.office(1), network.office(2)];
  const tab = await open(sender);
  const [text, path] = ["the only copy ".repeat(600), join(sender.dir, "data", "bodies")];
  await tab.write({ to: ["office-2"], subject: "Password day", text });
  await tab.sees("Draft saved");
  const drafted = readFileSync(path);
  await tab.press("Send");
  await tab.sees("At their office", tab.rows.filter({ hasText: "Password day" }));
  await network.restart(recipient, async () => {
    rmSync(join(recipient.dir, "data"), { recursive: true });
    // Of what the sending wrote, only the message's body and key reach the end of a block. So it cannot be resent.
    await network.restart(sender, () => {
      writeFileSync(
        path,
        readFileSync(path).map((byte, place) =>
          place % 4096 >= 4000 && byte !== (drafted[place] ?? 0) && byte !== 0 ? ~byte : byte,
        ),
      );
    });
  });
  await tab.folder("inbox");
  await tab.sees("1 failed");
  await tab.folder("sent");
  await tab.press("Failed");
  await tab.read("Password day");
  await tab.sees("Lost by the recipient", tab.reader);
  await tab.sees("the only copy", tab.reader);
  assert.equal(await tab.reader.locator(".good").count(), 0);
  await tab.inspect("lost");

  await tab.press("Send again");
  await tab.press("Send");
  await tab.sees("At their office", tab.rows.first().filter({ hasText: "Password day" }));
  await tab.seesNo("1 failed");
  const [again] = await until(() => list(recipient, "inbox"));
  assert.equal(await (await call(recipient, `inbox/${again?.id}`)).text(), text);
});

test("on a full disk a draft says that it is not saved and is kept, and Remove offers to erase", async () => {
  // One that has had no mail, and so has no room that mail has freed.
  const office = network.office(4);
  await deliver(network.office(2), office, { filename: "film.mp4" }, "x".repeat(7_000_000));
  const tab = await open(office);
  await tab.read("film.mp4");
  /** @param {number | "unlimited"} bytes */
  const limitFiles = (bytes) => execFileSync("prlimit", [`--pid=${office.pid}`, `--fsize=${bytes}:`]);
  limitFiles(statSync(join(office.dir, "data", "bodies")).size);
  await tab.write({ text: "no room for these words" });
  await tab.sees("disk is full");
  await tab.folder("inbox");
  await tab.sees("A draft could not be saved");
  await tab.read("film.mp4");
  await tab.press("Remove");
  await tab.press("Erase now");
  await tab.seesNo("film.mp4");
  limitFiles("unlimited");
  await tab.press("Open");
  assert.equal(await tab.text.inputValue(), "no room for these words");
  await tab.sees("Draft saved");
});

test("with no safe plan a message waits in plain words, shows despite a filter, and can be cancelled", async () => {
  const tab = await open(network.office(2));
  for (const { pid } of network.nodes.relays.slice(24)) process.kill(pid, "SIGKILL");
  await tab.sees("Messages will wait");
  await tab.folder("sent");
  await tab.press("Failed");
  await tab.write({ to: ["office-1"], subject: "Stuck" });
  await tab.press("Send");
  await tab.read("Stuck");
  await tab.sees("Too few relays can be reached to keep it secret");
  assert.equal(await tab.page.getByRole("button", { name: "Remove" }).count(), 0);
  await tab.inspect("waiting");
  await tab.press("Cancel sending");
  await tab.sees("It was cancelled. It did not arrive");
  await tab.press("Failed");
  await tab.lists(["Stuck"]);
});
