# A second process on the same `data` is refused only by SQLite, after 10 s

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Trigger.** `data` is a volume of its own, and a second copy of the office's folder starts on it.

**How it shows.** "database is locked", three times over, after 10 s. 2 of 2 runs. On a faster machine the process ended within the script's 10 s, in 6 of 6: test the refusal's words, and not its time.

**Cause.** `Folder::lock` (crates/node/src/folder.rs) locks the folder and not `data`. Check what the second process writes before SQLite refuses it.

**Test.** `second_process_waits_for_the_store.py`

**Fix.** `Folder::lock` locks `data` too, so the second process is refused before it opens the store. The script now also checks the refusal's words.
