# The page never saved a file whose check took over ten seconds

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** Save went on for ever for a sound file of 160 MiB on a slow disk, and for a damaged file whose sender was off. Until a
reload nothing could be erased.

**Cause.** The page took ten seconds of silence for a lost connection, and asked again. The office reads a whole file before it answers a
check, and waits ten seconds for a damaged one to heal. `GET /v1/files` also sent its 200 before it had read anything.

**Fix.** Those requests wait as long as the office may rightly work. `GET /v1/files` reads the first piece before it answers, so damage has
its own status.

**Test.** `tests/browser/choices.test.js`, "a file is saved though..."; `tests/bugs/page/page_never_saves_slow_file.py`, also with
`--damaged`.

**Cost.** While it saves a file, the page notices a silent office later: 20 s, and for the check a second more for each megabyte.
