# A scoped token sees only what was sent under its name

## The problem

A token's channels were its only fence. Two programs on one channel could list each other's recipients, subjects and file names, and cancel each other's mail, by
the API and on the page. An independent tester (a model) found it. The store could not have told them apart for long: a message's account, a hash of its token, was dropped when it was packed into the history.

## Where the name is kept

| option | verdict |
| --- | --- |
| Compare accounts as they were | A new token of the same name would lose its mail, though it keeps its idempotency keys. |
| Make the account a hash of the name | A successor would also inherit a thief's uploads and its filled part of the outbox. |
| A new field in each draft, charge and row | Clean, and a change to three formats and their migration. |
| **Split the account: 43 bits of the name's hash, and 20 of the token's** | No row changes. The history keeps the 43 bits in a column beside its rows. A thousand names collide once in 18 million offices, and only the administrator chooses names. |

Rows from before format 6 have the old hash, so a token also owns the author that its old account gives. Those rows no longer count against its part of the outbox, until they settle.
Packed history of earlier formats names nobody. We chose to hide it from scoped tokens rather than go on showing it to all. A lookup by idempotency key still finds it, since the key proves the name.

## The routes

- By id, in `after=`, and for bulletins, another's mail gives the 404 of mail that never was. The 403 for a wrong channel came first before, and told which ids exist. An id names its recipient.
- A bulletin's id is a range of orders, and can be made up, so its rows are filtered one by one.
- Lists filter in the API, a page at a time. The store's own filter would read the whole history in one step for a token with little mail, and hold up every other request.
- The page's index has the author beside each item, and one clause of SQL covers its folders, search, counts, marks and cancel.
- The audit stays whole, behind `admin`. A filtered audit would pass without its ledgers.

## What remains

Ids and cursors are counters, so a token can tell how much others have sent between two of its own messages. A list by a token with little mail takes time in proportion to the history.
