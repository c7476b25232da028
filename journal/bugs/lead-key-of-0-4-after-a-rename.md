# A repeat of a send of 0.4 gets 409 after its recipient's rename

**Found by.** A lead of an independent tester (a model), from reading the code. A script confirmed it.

**How it shows.** The first try was accepted by 0.4, and the repeat comes after the upgrade and a rename. It gets 409, with the first message's id and recipient. Nothing is sent twice. Version 0.4 gave 404.

**Cause.** Version 0.4 did not record the name that a request gave.

**Test.** `tests/bugs/clients/key_of_04_after_rename.py` is expected to fail.

**Why it is open.** No code was tried. Nothing stored tells that repeat from the same bytes and key for another, misspelt office. Answering 202 to that one would say that mail is accepted which never goes.
Noting all offices' names at the upgrade would narrow it to renames before the upgrade. The case ends a day after 0.4's last mail has settled.
