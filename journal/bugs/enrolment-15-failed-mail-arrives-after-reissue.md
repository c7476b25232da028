# Mail that read `failed` arrived after a reissue

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Held mail was cancelled while its recipient was revoked, and read `failed`. A `reissue` brought the recipient back, and its mailbox
delivered the mail.

**Cause.** The sender took a revocation to be final, and failed all overdue mail at once.

**Fix.** Mail that has a sealed copy stays `overdue` until a minute past its deadline. The copy carries that deadline, so no recipient delivers it
later. If the office comes back sooner, its word decides as usual.

**Test.** `tests/bugs/reissues/failed_mail_arrives_after_reissue.py`, and the simulator's
`held_mail::cancelled_mail_for_a_revoked_office_fails_only_once_its_held_copy_is_too_late`.

**Cost.** Such mail reads `overdue` for up to its deadline, seven days by default.
