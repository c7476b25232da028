# A second `reissue --office` brought a seized key back

**Found by.** An independent tester (a model), on real processes.

**How it showed.** `reissue` was run without an office, and then with one. It said "Published", and undid a revocation that was made while the
rotation's draft was with the root.

**Cause.** The office's list was taken only while the signer's own folder awaited a reissue, and the first run had ended that. More deeply, any node
took a reissue whatever it left out.

**Fix.** A reissue that was not checked against an office says which version of the old list it had seen, and a node that holds a later one refuses it
(`crates/roster/src/reissue.rs`). With `--office` the list is taken from that office once the relays confirm it.

**Test.** `a_reissue_from_an_old_roster_undoes_no_revocation_and_the_next_one_keeps_it`,
`a_later_change_to_an_entry_of_such_a_reissue_undoes_none_either`, `a_checked_reissue_ends_what_a_thief_signed_for_one_node_alone`, and
`tests/bugs/reissues/second_reissue_ignores_office.py`.

**Cost.** A new kind of update, which nodes of 0.4 do not take. An offline reissue can be refused, and must then be made again with `--office`.

**Tried, and wrong guesses.** Keeping every revocation that a node has ever seen would let the thief of the delegate's key void any office for good,
at the one node that he tells.
