# The root's review says "No office would lose a safe plan", and mail then stops

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Drafting, `network review FILE` and signing all show the changes, and who would lose a safe plan." (docs/deployment.md)

**Trigger.** (a) plain use: three relays are banned, an office's card blocks three operators, and two operators merge, which is for good. (b) `change-operator --stolen-since` after four of that operator's 12 relays were replaced, in a network of 48.

**How it shows.** Both reviews say that no office would lose a plan. In (a) that office's mail then waits as `no_safe_plan`, and in (b) all mail does. 3 of 3 runs of each. The controls pass.

**Cause.** `Fleet::under` (src/admin/impact.rs) plans over `roster.relays()` of the file. It leaves out neither `roster.banned()` nor the relays that the draft's own pins put out of force, though the same review lists those.

**Fix.** It plans over the draft's preview and over the present roster, each less its banned relays. Its own filter for removed operators is deleted.

**Tests.** `review_misses_bans.py`, `review_misses_disowned_relays.py`
