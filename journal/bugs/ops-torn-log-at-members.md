# A power cut at all members tears the log, and accepted mail is gone

**Found by.** An independent tester (a model).

**How it showed.** All members lose power while each writes its log. The one block of 4 KiB that was being written reads as zeros. The last
accepted messages then give 404, with no warning.

**Cause.** A flush began where the last one ended, so it wrote again a block that held synced records. A torn record reads as the end of
the log, and the replica, which syncs later, had not kept those entries either. The simulator's disk only ever lost unsynced bytes.

**Fix.** Each flush ends in a sealed record of zeros that fills its last block. Bare zeros would not do: a reader could not tell them from a
torn block, and might go on past a hole. Logs of 0.4 have no such records, and read as before. The file of bodies already had the rule.

That made each small entry cost 4 KiB of file, and the log that is kept for an absent member was limited only by the entries' own weight: by
arithmetic 32 MiB of notes could have become 400 MB of files, each read whole at a start. So the log also goes to the archive, which is
packed, beyond 16,384 entries.

**Test.** The simulated disk now tears blocks, and `a_power_cut_leaves_the_log_as_it_was_at_some_time_since_its_last_sync` fails without the
fix. `the_blocks_of_small_entries_do_not_pile_up_while_a_member_is_away`, and `tests/bugs/power/torn_log_at_members.py` on real processes.

**Cost.** Up to 4 KiB more to encrypt for each sync, and up to about 64 MiB more of log files. The disk wrote those blocks before too.
