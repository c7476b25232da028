# With a locked delegate key and an office under a credential, `delegate revoke` always exits 1, though it has published

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "The command exits 5 unless the revocation is published" (docs/deployment.md). `SPLITMESH_KEY_FILE` gives the secret "to any command" (docs/encryption.md).

**Trigger.** Plain use. Headquarters is locked with `--credential`, and the delegate's key under a secret of its own.

**How it shows.** With no variable, or with the delegate's secret in it, the revocation is signed and published. The command then exits 1, with an error about the office's key, and never says "Published". With the office's secret in it, the delegate's key does not open. No documented way succeeds. 3 of 3 runs. Control (delegate unlocked, and the office's secret given) passes.
- It also exits 1 with an unlocked delegate, if the office's secret has been deleted from the machine as the guide says. `delegate anchor --office` did the same under systemd.

**Cause.** `Signatory::hand_out` (`src/admin/signatory.rs`) unlocks the office's private key only to learn its public half, after it has published. `Secret::fetch` (`crates/node/src/folder/key_file.rs`) applies the variable to every key.

**Fix.** The command asks the running office whether its key is void, and opens only the signer's key.

**Test.** `revoke_fails_with_two_locked_keys.py`.
