# A new key's first enrolment dropped every other office

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** The rotation was drafted on the root's copy of the charter, which lists no office. The new key enrolled one, and that was then the
whole network.

**Cause.** "Reissue first" was said only if the signer's own copy had entries. Its one update was a whole, sealed list.

**Fix.** A key's first update says how far it had seen the old list, like a reissue. A node that has entries refuses one that had not seen them. The same
held for an operator's `reissue` from an empty folder.

**Test.** `a_new_key_that_never_had_the_list_drops_none_of_it`.

**Cost.** None.

**Tried, and wrong guesses.** The first form also refused a reissue of the roles, which must end a role that only a thief gave. A test caught that.
