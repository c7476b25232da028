# A helper that a command leaves running stops `recv --exec` at a large file

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** If the command exits 0, the message is collected (docs/applications.md).

**How it shows.** A command reads the start of a file of 9 MiB, starts a helper with `setsid -f`, and exits 0. While the helper lives, the file is not collected and that `recv` takes no other mail. With 7 MiB all is well.

**Cause.** The helper has inherited the pipe. The guard (src/mail/recv/guard.rs) waits with no limit until that has been read or closed, since an importer that is left behind may need it.

**Fix.** The guard exits when the shell does. [A feeder](../guard-in-its-own-session.md) goes on serving the pipe for as long as anything holds it.

**Test.** `applications/detached_helper_stops_all_mail.py`
