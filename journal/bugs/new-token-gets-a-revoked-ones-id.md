# A new token gets the id of a revoked one, and never works

Found by an independent tester (a model), and fixed.

**Promise.** A new token works at once.

**How it shows.** A token from before the office grew is revoked. Later the lone member loses its `data`, and starts empty as advised. `token create` under that name prints a token that gets 401. Version 0.6 passes.

**Cause.** The founder now [keeps those tokens without their secrets](backup-from-before-growth-loses-drafts.md), also after a revocation. `TokenFiles::create` takes over the id, though it is marked as ended.

**Fix.** It draws a new id if the former one has ended, as a member does.

**Test.** `access/new_token_gets_a_revoked_ones_id.py`
