# An office that is moved or restored drops the mail that was held for it

**Open.** Found by an independent tester (a model) in 0.7.0. 0.6.0 fails that script too.

**Promise.** "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**Trigger.** Plain use. The `data` of a cleanly stopped office is copied to a new disk, with `cp -a`. A restore does the same, and so does a rollback that the relays notice.

**How it shows.** Nothing reaches the inbox, and no warning speaks of held mail. It comes once its sender is on again. If that is after its deadline, it fails. If the sender's disk is lost first, so is the mail.

**Cause.** A parcel names the store that it is sealed for, so that no mailbox can [replay it](known-14-mailbox-replays-after-rollback.md) to an old copy. `recover` takes a database in a new file for such a copy, and the office
claims a new store. `open_parcel` then drops every parcel for the last. A backup also [has no sealing keys](../sealing-keys.md), so a restored office could not open them.

**A fix was not attempted.** For a move: keep the store's id, as `Claims::stays` does, if the copy had stopped cleanly and the relays witness that start as the last. The claim would have to wait for their verdict.
That makes the guard against replays rest on the relays where the disk now decides, and the simulator's copies do not set `is_copy`. A mistake would show mail twice, unmarked, which is worse than this wait.
For a restore, backups would have to hold the keys that are left out so that a stolen one opens no parcel.

**Tests.** `mailboxes/moved_office_drops_held_mail.py` and `restored_office_drops_held_mail.py`, which are expected to fail.
This is also why `mailbox_replays_after_live_snapshot.py` saw no mail to check. It now goes on to start the sender, and demands the mail and its mark.
