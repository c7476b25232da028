# With no TPM, a credential left the secret on the same disk, and `doctor` said ok

**Found by.** An independent tester (a model), on real processes.

**How it showed.** `systemd-creds` fell back on a host key, and files on the disk alone then opened the office.

**Cause.** Neither the printed command nor `doctor` asked for a TPM.

**Fix.** The printed command requires one, and makes no key if it fails. `doctor` warns `key_beside_data` where systemd finds none.

**Test.** `doctor_trusts_a_credential_with_no_tpm`. Nothing ran with a TPM.

**What is left.** `doctor` does not see the credential's file, so it passes one that was made without the TPM on a machine that has one.
