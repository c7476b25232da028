# `reissue --as-in` handed waiting mail to an office that was seized earlier

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The guide said to reissue as in an old roster, and then to revoke again. In the 10 s between, the seized machine linked and read
its successor's mail.

**Cause.** Every entry of the old roster was taken, and published at once.

**Fix.** A key that was voided since stays void, and is listed. `--bring-back NAME` restores one that the thief voided.

**Test.** `an_earlier_roster_brings_a_voided_key_back_only_by_name`, and `tests/bugs/reissues/as_in_feeds_the_old_thief.py`.

**Cost.** After a theft, the administrator must name each office or relay that the thief revoked.
