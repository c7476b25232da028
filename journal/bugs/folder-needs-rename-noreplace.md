# On a local file system with no `RENAME_NOREPLACE`, nothing reaches `in/`, `sent/` or `failed/`

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** The guide asks only for "one local file system", also one "with no leases". (docs/applications.md)

**Trigger.** Plain use, on NTFS under ntfs-3g.

**How it shows.** Files are sent but stay in `sending/`, and incoming ones are tried for ever, with "Invalid argument". 3 of 3 runs with that error injected. On a real ntfs-3g, once, nothing reached `in/` or `failed/`.

**Cause.** `move_unless_taken` in src/mail/folder.rs has no other way.

**Fix.** The command tries such a move at its start, and refuses that file system. A link and an unlink would do the move in two steps, and a kill between them would hand a file over twice.

**Test.** `folder_needs_rename_noreplace.py`
