# A forked learner exited too early, and its voters waited for it

**Found by.** A whole run of CI, in which `members/old_disks_advice_loses_mail.py` failed its set-up.

**How it showed.** Three voters started from old disks, and the fourth member from a history that had forked from theirs. It exited, and said that the others go on. Two of them waited for it instead, and the office did not serve.

**Cause.** Voters that have all just started must hear from every learner. The learner exited on its own first verdict, which could come before most voters had reached theirs.

**Fix.** Such a learner goes on answering polls until most voters run. A forked voter still exits at once, since its log would set a floor that the others cannot reach. So does a learner in an upgrade.

**Test.** `a_forked_learner_answers_until_the_voters_can_start_without_it`.

**Cost.** The learner gives its advice only once most voters run.
