# A send to a name that no office has succeeded, if its key was in force

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** `send --to ofice-3 --key k --wait` exited 0 with the id of the same bytes' message to office-2, and office-3 got nothing.

**Cause.** It came with [the fix for repeats after a rename](enrolment-19-repeat-after-a-rename.md), which took any unknown name for the
first recipient's former one. The roster keeps no former names.

**Fix.** The last 4 of a key's 16 bytes of fingerprint now hash the name that the first try gave. An unknown name is a repeat only if it is
that name. Any other gets 409, which says where the key's message went.

**Test.** `tests/bugs/sending/repeat_to_unknown_name.py`; `tests/bugs/sending/repeat_after_rename.py` covers the true repeat.

**Cost.** Content is compared by 96 bits, not 128. No format changes. A key from before the upgrade has no name, so its repeat after a
rename gets that 409.

**Tried and set aside.** A note of each name that is used would cost a write, and one of each rename would miss those made while the office
is off.
