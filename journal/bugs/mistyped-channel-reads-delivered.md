# A letter to a mistyped personal channel reads "Delivered" (K34)

**Open.** One of [the page's open bugs](open-bugs-of-the-page.md).

**Tried.** At an office with personal links, the API listed the inbox's streams that no scoped token reads. Each ack carried that list, and the sender showed such mail as `delivered` with the reason `no_reader`. The page and members were not done. On real processes, once each:

| case | the sender's reason |
| --- | --- |
| The right channel | None, which is right |
| A mistyped one, also after a restart of either office | `no_reader` |
| The same, after the sender restarts while the recipient is off | None |
| The same, with mail and receipt through a mailbox | None |
| A channel left to the office's own token | `no_reader`, a false alarm |

It was not kept. It missed offices that are seldom on together, and raised alarms for good mail. It also let any sender test which names have a link at another office.

**Left to try.** Put the mark in `QueueAck`, which a mailbox's receipts carry too, and store it in the sender's row. Show it only for a person's letter. That changes the store's format, and still shows who has a link.

**Test.** `tests/browser/open_bugs.test.js`
