# A large file from the page took more memory than a field office has

**Found by.** A measurement in [the page's journal](../mail.md).

**How it showed.** Before 0.4, a sender of 240 to 512 MiB peaked at 87 to 109 MB.

**Cause.** Not traced then.

**Fix.** None was needed. Measured again with 300 MiB and the default `memory_mb` of 40, on a development build whose program alone is 28 MB
resident: 30 MB at the start, 33 after the upload, and a peak of 65 while it was sent. `splitmesh send` of the same size peaked at 64. So
the page adds nothing to what mail in flight may take.

**Test.** None. It was one run of each, on a busy machine.
