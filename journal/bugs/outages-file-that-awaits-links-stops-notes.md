# A file that awaits links stops its pair's other mail

Found by an independent tester (a model), in [the check of the record](../record-0.6.md#after-rescues-the-anchor-and-zones). Fixed: `file_that_awaits_links_stops_notes`.

With six of twelve operators out and 48 relays left, notes arrive within a second. Once a file of 20 MiB is sent, notes in another channel read `waiting`, `queued` for 30 s.
The office says `can_send`, gives no warning, and keys nothing. Under load, pairs stalled for up to 44 s of an outage of 45 s. Nothing is lost, but short deadlines pass.

## Cause, from reading `send/planning.rs`

A plan whose shares would take most of the memory waits up to 30 s for links, as the protocol's page says. But `AwaitingLinks` is the whole pair's state, so no other channel is tried meanwhile.
And any plan that is not wasteful sets it to `Ready`, so a note that does get a turn starts the file's 30 s again.

## Options

The first two are built. The file itself still waits 30 s.

- Pass over the queue that awaits links, and serve the others.
- Count the wait from when the links went, so that it is paid once in an outage.
- Cut a file into smaller pieces when plans are wide.
