# Mail that a replaced disk accepted with no link fails as `superseded`

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** A sender on a new disk accepts mail while it is offline, and restarts before it has claimed an epoch. That mail is reported failed.

**Test.** `tests/bugs/known/new_mail_superseded.py` is expected to fail.

**Why it is open.** The recipient's last mail is from a start that this store does not know. The same disk, roster and cursors result if this store
was set aside after accepting the mail, another one sent that last mail, and this one was then copied back. Delivering would then break send order,
and only clocks could tell the two apart. Refusing mail until the epoch is held would trade a reported failure for a certain refusal, also in the
common case with no restart. The other half of this bug, a snapshot that left no trace, is [now noticed](known-14-mailbox-replays-after-rollback.md)
in most cases.

**What to do.** Send it again.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Refuse sends until the epoch
is held.
