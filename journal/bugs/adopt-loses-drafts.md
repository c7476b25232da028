# Staff cannot reach their drafts after `key adopt`

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** Drafts are kept "until they are sent or discarded" (docs/page.md).

**Trigger.** Plain use. A successor adopts the former office's `data`, as docs/encryption.md says. Starting a copy of `data` without the tokens' files does the same.

**How it shows.** No token is named. One that is made again under its old name gets 404 for its drafts, and so does the office's own. By the code they are erased after 30 days. Copying `token-*.toml` beside `data` first avoids that.

**Cause.** Drafts belong to a token's random id. `restore` keeps the ids that a backup lists, and a start beside the very same `data` those in `data/tokens-in-use`. A `data` that counts as old is not asked for them.

**Test.** `backups/adopt_loses_drafts.py`
