# A thief who has the store too makes true mail read `delivered`

**Fixed, but for a sender that may have gone back.** Found by the developers (models), when they added [passwords](../passwords.md).

**Cause.** The password that tells an office's mail from a thief's is in its store. No secret helps, since queued mail must leave after a restart with only what the store has.

**Fix.** Receipts [depend on the content](../digests.md). Mail for which other content has arrived fails with `maybe_delivered`. A damaged message, or an erased piece of a file, is taken again only with its first digest.

**Tests.** `a_senders_stolen_key_and_store_make_none_of_its_mail_read_delivered`, `a_thiefs_later_mail_does_not_cover_its_forgery`, `a_thief_does_not_replace_a_damaged_message`, and those of `store/trail.rs`.

**What is left.** Mail from before 0.7 has no digest, and nor has mail that precedes [a row that a repair gave up](repair-fails-arrived-mail.md). And take two histories, in which a sender starts on a disk from the middle of a run, with message n pending.

1. The run went on, delivered n and much more, and was then undone by a restore.
2. The run ended there. A thief with a copy of the disk delivered another n, and much more.

The thief can do all that the lost run could, so only a record of n's own content tells them apart. A backup can end at any n, so the recipient would have to keep one for every message that it ever had.
With bounded memory, the sender says `collected` in both, or `maybe_delivered` in both, which is [the wrong answer after a plain restore](known-5-restored-sender-cannot-learn-fates.md). It says `collected`, and only if that run did not stop cleanly and the relays do not bear its store out.
Keeping the last few thousand digests would make the thief send that many more. That was not built.
`a_thiefs_later_mail_covers_no_forgery_from_a_sender_that_may_have_gone_back` is expected to fail.

**An independent tester (a model) tried to refute this: it does not stand, so the bug is open.** The counting is right: bounded memory cannot give an exact answer in both histories.
But no promise asks for one. `maybe_delivered` is true in both, and a restored sender already says it of other forgotten mail. `collected` is false in the second.
A design that never lies: the recipient keeps each queue's last few thousand digests, and a sender that lacks a run's last row asks for the digest of its own last one. If that has gone, it says `maybe_delivered`.
A thief who sends more then gains only doubt, and a recent backup still gets exact answers. It costs about 8 bytes for each digest kept, a field in offers and inquiries, and doubt after the restore of an old backup. It has not been built.
