# A machine that is resumed twice from one memory image can use one key twice (K27, W24)

**Found by.** The project's own documents, which admitted it.

**How it showed.** Never on real processes. Key that was sent ahead lies in memory, so both copies can spend it on different messages.

**Cause.** Nothing in a process tells it that its memory has run before.

**Fix.** None yet.

**Test.** The simulator's `a_machine_that_is_resumed_twice_uses_no_key_twice` is expected to fail. Two runs of one seed stand for the two copies.

**Tried, and wrong guesses.** Argued, and not built. The kernel's notice of a new machine generation comes too late to rely on, and not from every
host. Stock could be spent only once most relays have answered a ping that left after the message came, since only one copy can go on with a TLS link.
That costs a round trip for each such message, on the thin links that stock is for. Dropping key ahead would end it too.

**What is left.** The rest of W24 has no fix: a key is only as good as the source that it is drawn from, an office's provider carries all its shares,
and a relay must know where to forward.
