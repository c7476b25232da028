# A repeat of a send of 0.4 gets 409 after its recipient's rename

**Found by.** A lead of an independent tester (a model), from reading the code. A script confirmed it.

**How it shows.** The first try was accepted by 0.4, and the repeat comes after the upgrade and a rename. It gets 409, with the first message's id and recipient. Nothing is sent twice. Version 0.4 gave 404.

**Cause.** Version 0.4 did not record the name that a request gave.

**Fix.** The upgrade gives each key its recipient's name of that day.

**What no design mends.** A rename from before the upgrade. A roster drops an entry that is overtaken, so "called X, and renamed Z" leaves the same disks as "called Y, and renamed Z". The same key and bytes for X
are a repeat in the first. In the second they are mail for another, misspelt office, and 202 would say that mail is accepted which never goes. So the office says what it knows: 409, with the first message and its recipient.

**Tests.** `tests/bugs/upgrades/key_of_04_after_rename.py`. `upgrades/key_of_04_after_earlier_rename.py` is expected to fail.
