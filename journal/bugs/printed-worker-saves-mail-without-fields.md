# The printed worker saved healed mail with no subject, name or author

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An envelope went bad, and its good copy took 14 s. The claim's entry had empty fields, the read then succeeded, and the worker collected it.

**Cause.** The worker ignored `damaged`, and the guide did not say that such an entry's fields may be missing.

**Fix.** It leaves such an entry, by the same `must_wait` as [for old pieces](printed-reader-takes-old-pieces.md).

**Test.** `worker_saves_mail_without_its_fields`.

**Cost.** That channel waits out one lease.
