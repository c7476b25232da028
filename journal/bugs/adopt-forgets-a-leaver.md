# After `key adopt`, a letter to someone who has left is no longer private

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** "A letter is private if it is on a person's channel" (docs/page.md).

**Trigger.** Plain use. A personal link is revoked. Later a successor adopts the office's `data`, as docs/encryption.md says.

**How it shows.** A letter on that channel, which read `private` before, no longer does. By the code, a reply then stays on the channel, where a namesake at the other office can read it. Making and revoking that link once more should mend it.

**Cause.** Only `token-NAME.revoked` and `token-NAME.left`, beside `data`, say that a name was a person's. A backup lists those names, and `data` does not.

**Test.** `backups/adopt_forgets_a_leaver.py`
