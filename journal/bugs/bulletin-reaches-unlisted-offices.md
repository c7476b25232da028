# A letter to a group reaches offices that its form did not list

**Found by.** An independent tester (a model), on real processes.

**Promise.** The page sends what its user chose, and the form lists a group's offices.

**How it showed.** Two offices are in `Pará`, and two in `PARA`. The page offers these as two groups. The form reads "Bulletin to 2 offices" and names them, and all four get the letter.

**Cause.** `audiencesAmong` in `recipients.js` compares groups without case only. The office works the members out again at Send, by `spelling`, which also drops accents and punctuation. That came with [the fix for former members](draft-goes-to-former-group-member.md): 0.6 sends to the two.

**Fix.** `/v1/offices` gives each group, and each site, in the first spelling that the roster has for it. The page then offers one group and lists all four offices. A copy of `spelling` in the page would have had to follow every change to it.

**Test.** `tests/bugs/page/bulletin_reaches_unlisted_offices.py`.

**Cost.** A program that reads that list no longer sees a site's or a group's other spellings.
