# After a lost log is repaired, collected mail stops the inbox

Found by an independent tester (a model). It is fixed.

**Promise.** `repair --lose-mail` goes on without the lost writes, as after a restore. A `damaged` message is being fetched again.

**How it shows.** An office collects a message, is killed within 5 s and loses its log. After the repair that message is listed as `damaged`, and never heals. `/v1/inbox/bodies` gives 500, so the reader of the guide gets no mail until someone collects that message by its id.

**Cause.** The row comes back, but its body has been zeroed, and its sender has erased the spare. A backup would have had the body. It came with the [repair of a lost log](lost-log-defeats-repair.md).

**Fix.** When commits are lost, the repair gives up received mail whose content is gone.

**Test.** `damage/repaired_lost_log_stops_the_inbox.py`
