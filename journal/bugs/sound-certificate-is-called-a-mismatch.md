# A matching certificate and key are refused as a mismatch

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `bad_certificate` means that a file "cannot be read, or they do not match" (docs/operations.md). The code says "Whether it keeps every rule of the standard is for the clients to judge."

**Trigger.** Plain use. The certificate comes from `openssl x509 -req -CA ...` with no extensions, which on Debian 12 gives X.509 version 1.

**How it shows.** The office does not start, and `doctor` says "api.key is not the key of the first certificate", though it is. Only the tail, `UnsupportedCertVersion`, hints at the cause. 3 of 3 runs. Control (one extension) passes.

**Cause.** `Files::parse` (`crates/api/src/server/tls.rs`) calls every error of `CertifiedKey::from_der` a mismatch.

**Fix.** Only `InconsistentKeys` is called a mismatch. A certificate of version 1 is still refused, with what it lacks.

**Test.** `sound_certificate_is_called_a_mismatch.py`.
