# The webhook recipe never posted a file of over 1 GiB

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Each try ended in "out of memory", and the mail behind it waited.

**Cause.** `curl --data-binary` reads its whole input first.

**Fix.** `-T -` streams it. That alone would send chunks, which many servers refuse, so the recipe states the length from the new `SPLITMESH_BYTES`. `-T /dev/stdin` would add `stdin` to a URL that ends in a slash. The time limit is now on silence, since 300 s in all would fail a large file on a slow line for ever.

**Test.** `webhook_never_posts_a_file_over_1_gib`.
