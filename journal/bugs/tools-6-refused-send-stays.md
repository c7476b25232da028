# A send that got 507 existed after a restart

**Found by.** An independent tester (a model), who set out to break [that fix](power-3-torn-log-loses-accepted-mail.md).

**How it showed.** On a full disk that also refuses overwrites, the message came back as `corrupt`. Its repeat got 202, and was never sent.

**Cause.** A commit that runs out of room in its padding is whole in the log, so an empty commit is written over it. We took that for done
even when it had no room either, since an overwrite needs none. On a copy-on-write file system it does.

**Fix.** If the empty commit fails, the log is cut after its last good commit. If that fails too, the client hears `outcome_unknown`.

**Test.** `tests/bugs/room/refused_send_stays.py`.

**Cost.** None.
