# After a restore, a cursor of the sent list hides new mail and its failures

Found by an independent tester (a model).

**Promise.** `GET /v1/messages?after=CURSOR` lists in order of acceptance. [The API's guide](../../docs/api.md) says that `state=failed` lists "what needs sending again".

**How it shows.** A program keeps the cursor of its tenth message, and the office is restored from a backup that has none. Five more are accepted, and one fails.
After that cursor, both lists are empty, with 200.

**Cause.** That cursor is the bare `order` (`message` in `crates/api/src/outbox/messages.rs`), and a restored store gives those numbers out again.
The inbox's cursor names its incarnation for this reason. The audit uses the same bare cursor, which was not tried.

**Fix.** The cursor names the message's incarnation, in the inbox's form. If the row of that order has another, or has yet to be made, the list starts again. So does the audit's. A restart changes nothing.

**Cost.** One more row is read for each page. A bare number from 0.6 is still taken as it is, and so can still hide mail.

**Test.** `backups/sent_cursor_hides_mail_after_restore.py`.
