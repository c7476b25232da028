# After a restore, a message can be shared twice (W21)

**Found by.** The project's own documents, which admitted it.

**How it showed.** By reading: a coalition can then see `z` shares of each of two sharings.

**Cause.** The restored store never had the first key.

**Fix.** None is possible, and nothing leaks. A store that was rolled back with no trace cannot tell a message that it has shared from one that it has
not, so it must share it or never send anything. The keys are independent, so the two sets of `z` shares are uniform together, and no threshold is
approached: shares of different sharings cannot be joined. The same holds for each sealed copy, and for a user who sends a text twice.

**Tried, and wrong guesses.** A key that is derived from the message's id would make the sharings one, but would rest secrecy on a cipher, and the
second ledger would then add to the first.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Store the key and the ledger
in the commit that accepts, and refuse when there is no plan.
