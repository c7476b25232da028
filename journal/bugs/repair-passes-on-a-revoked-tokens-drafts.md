# After a lone member's repair, a new token gets a revoked one's drafts

Found by an independent tester (a model). Before `f7fbb5d2`, `repair` refused such a store.

**Promise.** A new token of an old name gets none of the old one's drafts (docs/cli.md).

**Trigger.** An office grows, and its only scoped token is revoked at another member. The first member goes on alone, loses records and is repaired. A token of that name is made again.

**How it shows.** It lists the revoked token's draft.

**Cause.** The first member still has the token's file, without its secret. `become_plain` (crates/office/src/lib.rs) gives `fit_to` no list, so a store without tokens counts as one whose tokens are unknown. The file stays, and passes on its id.

**Fix.** It gives an empty list.

**Test.** `damage/repair_passes_on_a_revoked_tokens_drafts.py`
