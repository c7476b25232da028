# `key lock` makes the only secret in memory, and `doctor` approves

**Found by.** An independent tester (a model). It is open.

**Promise.** Accepted mail outlasts a power cut, and `doctor` names a problem. `secret_in` says that the secret is durable when it returns.

**How it shows.** `doctor` asks for a secret off the disk, and the operator gives `--key-file /run/secret`, the path that the guide uses for a credential. The command makes a random secret there, and `doctor` says "ok".
After a reboot the office does not start, and `key recovery` fails. Its mail and backups are lost, unless the secret, a recovery key or an earlier `identity.key` was saved. The reboot is emulated by unmounting.

**Cause.** `secret_in` (`src/admin/key.rs`) syncs the file, which a tmpfs accepts. `doctor` only checks that it is on another device.

**Fix to try.** Make no missing `--key-file` on a tmpfs or ramfs. One that exists there may be put back at each boot, so allow that.

**Test.** `secret_made_in_memory_loses_mail`.
