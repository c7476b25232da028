# Mail that a replaced disk accepted with no link failed as `superseded`

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** A sender on a new disk accepts mail while it is offline, and restarts before it has claimed an epoch. That mail is reported failed.

**Cause.** The recipient's last mail is from a start that this store does not know. The same disk, roster and cursors result if this store
was set aside after accepting the mail, another one sent that last mail, and this one was then copied back. Delivering would then break send order,
and only clocks could tell the two apart.

**Fix.** A store that is new or restored refuses sends, with 503 `busy`, until it holds its epoch. An independent reader (a model) proposed it.

**Test.** `tests/bugs/rollbacks/new_mail_superseded.py`.

**Cost.** Such an office accepts nothing until it has reached its relays once. Its inbox can be read, and drafts can be saved.

**A wrong guess.** That a certain refusal is worse than a reported failure. A failure erases the message, which its sender was told it could forget. After a refusal the client still has it.

**What is left.** A snapshot leaves no trace, so an office that starts on one with no link accepts mail, which fails in the same way after a restart. By the argument above that mail cannot be delivered.
It could only be refused, and that start is bit for bit an ordinary one with no link, in which an office must accept mail. `tests/bugs/rollbacks/mail_after_snapshot_superseded.py` is expected to fail.
Use `splitmesh restore`, or send the mail again.

**A further reader (a model), on that argument.** Stands. The mail may be older than the recipient's last, and nothing but a clock tells. Delivering
it, also under a new id, could break send order. The start looks like any other with no link, and R24 says that such a start accepts mail. The failure
is reported, so promise 1 holds.
