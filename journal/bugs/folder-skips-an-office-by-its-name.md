# Files for an office whose name looks unfinished are never sent, and nothing is said

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `out/OFFICE/` has "Files to send to that office", and standard error "says why one waits". (docs/applications.md)

**Trigger.** Exotic. The office's name ends in `.part` or the like, or starts with `~`.

**How it shows.** The file stays in `out/`, with no line. 3 of 3 runs, and once with `~Goma`.

**Cause.** `quiet_files` in src/mail/folder/outgoing.rs applies `finished_names` to the offices' folders too.

**Fix.** Only hidden folders are passed over in `out`.

**Test.** `folder_skips_an_office_by_its_name.py`
