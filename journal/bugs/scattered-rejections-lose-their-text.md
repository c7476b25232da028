# Rejections with one text lost it, if other mail lay between them

**Found by.** An independent tester (a model).

**How it showed.** 404 of 4,500 read `rejected` with no reason.

**Cause.** The limit of 4,096 counted runs of neighbours, not texts.

**Fix.** A cursor keeps each text once, with all its positions.

**Tests.** `states/rejections_lose_their_words.py`. A unit test in `store/tests.rs` had demanded the loss, and now demands the text.
