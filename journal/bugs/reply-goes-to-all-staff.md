# An answer to the office's own link went to all its staff

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** The office's own link wrote to a person. Her Reply, and her Forward, went on the common channel with the letter quoted.

**Cause.** That link has no name, and no name meant the common channel.

**Fix.** They go on the channel `office only`. See [Private letters](../private-replies.md).

**Test.** "a person's answer to the office's own link is read by no personal link there", in `tests/browser/replies.test.js`.
