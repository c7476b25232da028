# Mail that nobody has seen is marked `redelivered` or `maybe_delivered`

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** A recipient is killed, or loses its disk, with mail under way or in its inbox. That mail is marked, though no client had it.

**Test.** `tests/bugs/known/unseen_mail_marked_redelivered.py` is expected to fail.

**Why it is open.** The mark says that a client may have had the message. After a lost disk, nothing can know. After a crash, no record can be exact:
writing it and answering the client are two steps, and a crash can fall between them. A record that is written before each listing would narrow the
doubt for mail that nobody asked for. But every first read would then wait for a sync, and an office with a full or failing disk could not show its
mail, which is how it gets room. That was not tried.

**What to do.** Compare the id with those that you have handled.
