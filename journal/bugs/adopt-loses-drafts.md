# Staff cannot reach their drafts after `key adopt`

Found by an independent tester (a model) in 0.7.0.

**Promise.** Drafts are kept "until they are sent or discarded" (docs/page.md).

**Trigger.** Plain use. A successor adopts the former office's `data`, as docs/encryption.md says. Starting a copy of `data` without the tokens' files does the same.

**How it shows.** No token is named. One that is made again under its old name gets 404 for its drafts, and so does the office's own. By the code they are erased after 30 days. Copying `token-*.toml` beside `data` first avoids that.

**Cause.** Drafts belong to a token's random id. `restore` keeps the ids that a backup lists, and a start beside the very same `data` those in `data/tokens-in-use`. A `data` that counts as old is not asked for them.

**Fix.** `key adopt`, and a start on such a `data`, give each living token of that list a file with no secret, and name it.

**Left.** As with a backup, a token that was revoked after the copy was made is named too, unless the folder knows of that. A member's `data` has no such list, so restore a backup of members.

**Since then.** [Tokens are in the store](../tokens-in-the-store.md), which removed the cause.

**Test.** `backups/adopt_loses_drafts.py`

**What the fix bred.** A token that was revoked while its file was damaged leaves no mark beside `data`. If an older `data` is then put back, its namesake gets its drafts. An independent tester (a model) saw that once. We kept the fix, since the old bug took only plain use.
