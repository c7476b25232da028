# Of more than 256 requests that come at once, the rest are closed with no answer

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Connections with a token: 4,096", and of those without one "A quarter as many that are silent" (docs/api.md, "Limits").

**Trigger.** Plain use. One program opens 600 connections at once and sends on each, as `asyncio.gather` does. So does a pool that connects before it is used.

**How it shows.** 344 of 600 sends with a good token were closed with no answer (3 of 3). Of 1,000 waiting readers, 744 were, at a plain office and at members. Of 600 silent connections, 344 were closed within a second. Control, 200 at a time: passes.

**Cause.** `serve_once_it_speaks` in `crates/node/src/http/listener.rs` waits for `stream.readable()`. Tokio 1.55 takes a new connection to be readable, so that returns at once. Every silent connection then counts among the 256 that have spoken, and the oldest is closed. `accept_local` counts them so on purpose. By the code, a request at a member also counts so while `admit` in `crates/api/src/access/guard.rs` waits for the log.

**Fix.** See [the same bug](connections-are-dropped-early.md).

**Test.** `burst_of_clients_is_cut_off.py`
