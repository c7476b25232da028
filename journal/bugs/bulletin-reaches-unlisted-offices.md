# A letter to a group reaches offices that its form did not list

**Found by.** An independent tester (a model), on real processes. It is open.

**Promise.** The page sends what its user chose, and the form lists a group's offices.

**How it shows.** Two offices are in `Pará`, and two in `PARA`. The page offers these as two groups. The form reads "Bulletin to 2 offices" and names them, and all four get the letter.

**Cause.** `audiencesAmong` in `recipients.js` compares groups without case only. The office works the members out again at Send, by `spelling`, which also drops accents and punctuation. That came with [the fix for former members](draft-goes-to-former-group-member.md): 0.6 sends to the two.

**A fix to try.** Have `/v1/offices` give each group in one spelling, or have the import take the one that is in use.

**Test.** `tests/bugs/page/bulletin_reaches_unlisted_offices.py`, which is expected to fail.
