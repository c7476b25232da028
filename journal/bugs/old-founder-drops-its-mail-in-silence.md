# An old founder's folder dropped the mail that it had accepted, with no report

**Found by.** An independent reviewer (a model), in what [an earlier fix](charters-3-plain-founder-serves-alone.md) had left.

**How it showed.** The first member's folder is put back to when it was a plain office, and accepts a note with no link. The relays then stop it. The note is never sent, and nothing names it.

**Cause.** The stop only told the administrator to send again "what the office does not list", which nobody can know.

**Fix.** At that stop, and at each later try to start, the folder logs each undelivered message as `message_failed`, with its id, recipient and time. It says `maybe_delivered`, since the members may have had the same message, or its repeat.

**Rejected.** Sending it would repeat whatever the members have sent under the same idempotency key. Running on, as a twin does, would answer readers from an old inbox, and keep the port of the member that should be there.

**Test.** `members/old_founder_names_its_unsent_mail.py`.

**Getting it back.** The bodies stayed in the folder, and no command took them out. `splitmesh member unsent` now saves each with its fields, and the stop names it. The test has a note, a compressed text and a file in pieces.
A person sends them again, since the store has only hashes of idempotency keys.

**What is left.** A client that asks the members for such an id gets 404. That the folder accepts mail at all [cannot be helped](../members-stops.md), so `plain_founder_serves_offline.py` is still expected to fail.
