# What the placement simulator could not see

**Found by.** A review of the checks (a model).

**How it showed.** It passed while a replay freed listed blocks and the scrub never reached new mail.

**Cause.** It applied entries one at a time and gave its scrubber the newest `Members`, where the node applies batches and refreshes that
copy only when a member's standing changes. It also never shrank an office after an unnoticed loss.

**Fix.** Its processes now apply batches, and see `Members` as late as the node's do. The excuse for shrinking is gone. It still has a
database of its own, so the order in which the real store reports a batch's events is shown only by the script on real processes. It still
has no unadopted content and no read errors, and it still takes no disk while damage is unread, since [that loses
mail](known-2-unread-damage-is-counted.md).

**Test.** `cargo test -p splitmesh-placement`.

**Cost.** None.
