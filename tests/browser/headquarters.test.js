// What headquarters does with the page: bulletins, and the fleet.

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { deliver, list } from "./network.js";

setUp(10);

test("a bulletin goes to all offices only when that is picked, passes over a full one, and shows who has it", async () => {
  const [hq, full] = [network.office(1), network.office(10)];
  await network.restart(hq, () =>
    appendFileSync(join(hq.dir, "settings.toml"), "\noutbox_messages_per_recipient = 2\n"),
  );
  await deliver(hq, full, {});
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
      [null, "bulk"],
      ["hours.pdf", "bulk"],
    ],
  );

  await tab.press("Send again");
  await tab.sees("office-10", tab.page.locator("#chosen"));
  assert.equal(await tab.page.locator("#chosen li").count(), 1);
});
