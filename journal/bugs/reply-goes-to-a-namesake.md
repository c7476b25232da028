# A reply went to another person of the same name

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Two offices each had a link `a`. The office's own link answered a letter from `b` to `a`. The answer, with the letter quoted, went to the other `a`.

**Cause.** A reply kept its channel unless the reader's own link was the one addressed. A channel's name means another person at each office.

**Fix.** [Private letters](../private-replies.md) are answered on their author's channel, whoever reads them.

**Test.** The first and third tests of `tests/browser/replies.test.js`.
