# An upgrade from 0.5 looked like a rollback

`upgrade_drops_held_mail` found it, before any release.

**Cause.** A field of `StartRank` changed from the order of the last keyed message to a count of keyings. That seemed free, since the protocol changes anyway. But relays keep the same struct in their file `starts`.
An upgraded relay read 0.5's order as a count, the upgraded store had a count of zero, and the office took itself for an old copy. Mail at its mailbox then did not come.

**Fix.** An entry now ends with `true`, where 0.5 left zeros. Without that, the field is dropped. So a relay's old entry still witnesses lost mail, and no longer a lost ledger alone.
Converting the order needs the store of 0.5, which a relay does not have.

**Lesson.** Two other wire types leaked into stored forms in the same way: the outline of a keying in members' old logs, and the envelope that a replayed log rebuilds. Only the tests with released programs caught them.
