# `key lock` makes the only secret in memory, and `doctor` approves

**Found by.** An independent tester (a model).

**Promise.** Accepted mail outlasts a power cut, and `doctor` names a problem. `secret_in` says that the secret is durable when it returns.

**How it shows.** `doctor` asks for a secret off the disk, and the operator gives `--key-file /run/secret`, the path that the guide uses for a credential. The command makes a random secret there, and `doctor` says "ok".
After a reboot the office does not start, and `key recovery` fails. Its mail and backups are lost, unless the secret, a recovery key or an earlier `identity.key` was saved. The reboot is emulated by unmounting.

**Cause.** `secret_in` (`src/admin/key.rs`) syncs the file, which a tmpfs accepts. `doctor` only checks that it is on another device.

**Fix.** A missing `--key-file` is not made on a tmpfs or ramfs, unless the folder itself is on that one.
A file that exists there is still taken, since it may be put back at each boot. So is a `--credential`, whose file only carries the secret to systemd.
Three scripts had a tmpfs for a stick. Two now put their secrets there first, and the one that needs the secret made uses the machine's disk.

**Test.** `secret_made_in_memory_loses_mail`.
