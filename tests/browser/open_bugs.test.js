// The page's known issues. With a fix, make its test a plain one, in the file of its subject.

import assert from "node:assert/strict";
import { beforeEach } from "node:test";
import { expectedToFail, network, open, setUp } from "./browser.js";
import { emptyInbox, items, person } from "./network.js";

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
