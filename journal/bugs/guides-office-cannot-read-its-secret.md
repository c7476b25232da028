# The office of deployment step 4 never starts: its secret belongs to root

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** docs/deployment.md, step 4, run "with `sudo`": `init office --key-file /media/stick/secret`, `roster update`, `systemctl enable --now`.

**Trigger.** Plain use. The stick or share has a file system with owners.

**How it shows.** The secret is made as root with mode 0600. The unit fails every 5 s with "cannot read the key's secret ... Permission denied". `sudo splitmesh doctor` says "its files can be read", and blames the port: `port_taken`. The printed log filter shows nothing (find 10). 3 of 3 runs, and once by hand. Control (`chown splitmesh` on the secret) passes.

**Cause.** `secret_in` (`src/admin/key.rs`) gives the secret to the folder's owner, but at `init` there is no folder yet, and it is then root's until the first start. `check_access_of` (`crates/node/src/folder/ownership.rs`) does not look at the secret.

**Also.** With the package, `doctor` calls an office that is down `port_taken`, which the guide says "cannot start either". The port is only held by its own socket unit.

**Fix.** `init office` gives a folder in `/var/lib/splitmesh` to the package's user first, as the unit would later, and so the new secret goes to that user too. We first did so for any parent, but that would give root's keys to whoever owns a home folder. `doctor` reports a secret that only another user can read as `wrong_owner`.

**Test.** `guides_office_cannot_read_its_secret.py`.
