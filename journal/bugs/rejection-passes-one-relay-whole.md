# A rejection's text passed whole through single relays

**Found by.** An independent tester (a model).

**How it showed.** One relay's memory and the sender's key gave a program's error, which quoted the form.

**Cause.** The text was a field of the ack. Control frames are only encrypted, under the pair's lasting secret. A sealed receipt gave a mailbox the same, with no capsule.

**Fix.** Texts go in parcels, which are [shared, and confirmed by their sender](../rejections-as-mail.md). No control frame or receipt has a field for text.

**Tests.** `secrecy/rejection_passes_one_relay_whole.py`. `upgrades/rejections_outlast_the_upgrade.py` reads the texts that 0.6 left in a store and at a mailbox.
