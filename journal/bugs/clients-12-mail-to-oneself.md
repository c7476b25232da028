# Mail to one's own office was missing from the Inbox, and a `send` token could search it

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** It was listed only under Sent, where a token without `read` found it by the words of its body.

**Cause.** Both ends have one id, and the index merged them into one item.

**Fix.** The sent end of such a message has the item id `out-ID`. The received end keeps its id, so its stored marks still apply.

**Test.** `crates/node/tests/api/page.rs`, `mail_to_the_office_itself...`.

**Cost.** None.
