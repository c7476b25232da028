# A bulletin of several commits asks for disk for each office

**Found by.** An independent tester (a model).

**Promise.** [The page's guide](../../docs/page.md): "A file takes disk twice until it is picked up".

**How it shows.** With 500 MiB free, a bulletin to 24 offices with files of 7 and 6 MiB gets `disk_full`. Before [the check of a letter's room](letter-of-9-mib-goes-in-part.md) it went with 300 MiB free.

**Cause.** `Plan::check_room` asks as an upload, and `Upload::demand` wants room for a key for each recipient. The real commit of a file of up to 8 MiB counts a shared body once. By the code, 3,000 offices need over 12 GiB, and the refusal first releases spares to make room.

**Fix.** A letter with no file of over 8 MiB is asked about for its first recipient only.

**Cost.** If such a letter has up to 12 MiB but over 10,000 messages, its other recipients' room is judged only commit by commit, as in 0.6.

**Test.** `page/bulletin_asks_disk_for_each_office.py`.
