# After a read error that passes, `recv` calls sound mail damaged and advises `--discard`

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `damaged` means "it failed its checksum on this disk" (docs/api.md). `recv --out` takes "all of them" (docs/cli.md).

**Trigger.** An ordinary fault while the sender is off. One sector gives EIO for about half a minute, and then reads well again.

**How it shows.** For over a minute, and after a restart, `recv --out` exits 5 and saves 0 of 3 notes. `GET /v1/inbox/ID` gives the right bytes at once, and only after that does `recv` work. 3 of 3 runs.

**Cause.** Only a read of the body clears the mark (`Office::bodies` in crates/api/src/office.rs). `Scan::add` in src/mail/recv/scan.rs passes over a marked message without reading it, and `Item::require_whole` refuses it.

**Fix.** Whenever the office lists a message as damaged, it reads it again in the background, at most every 3 s (`inbox/rereading.rs`). A read that succeeds takes the mark away. A try in `recv` alone would have left workers, the drop folder and the guide's readers stuck.

**Cost.** A bad sector is tried again and again while a reader polls, for at most a tenth of the API thread's time.

**Test.** `recv_shuns_sound_mail.py`
