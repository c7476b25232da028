# Later mail could pass a bulletin, though its sender had named no priority

**Found by.** A reading of the documents against the brief.

**How it showed.** A message that was sent after a bulletin could arrive before it, so a correction could come before what it corrects.

**Cause.** A bulletin was `bulk` by default, and order holds within one channel and priority.

**Fix.** A bulletin is `normal` unless its sender says otherwise, on the page too. Order is now given up only by naming another channel or
priority, whose purpose that is.

**Test.** `crates/node/tests/api/bulletins.rs` and `tests/browser/headquarters.test.js` check the priority that arrives.

**Cost.** An office's later mail waits for its copy of the bulletin, and a large bulletin takes an equal part of the link. Programs can name
`bulk`. The page cannot, but urgent letters pass.
