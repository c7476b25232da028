# A resumed `send` with no key exited 0 for a file that could never be whole

**Found by.** An independent tester (a model) read it in 0.4.0, and a second showed it.

**How it showed.** A large file timed out, its recipient discarded the pieces that it had, and the rest was delivered. The same `send`, run
again, exited 0.

**Cause.** That of [the keyed file](clients-8-keyed-file-never-whole.md): the check for removed pieces missed a case.

**Fix.** The same fix covers both. The script passed when it was first added here.

**Test.** `tests/bugs/files/keyless_file_never_whole.py`.

**Cost.** None.
