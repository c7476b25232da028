# A machine that is resumed twice from one memory image can use one key twice (K27, W24)

**Found by.** The project's own documents, which admitted it.

**How it showed.** Never on real processes. Key that was sent ahead lies in memory, so both copies can spend it on different messages.

**Cause.** Nothing in a process tells it that its memory has run before.

**Fix.** An office sends no key ahead unless its settings say `key_ahead = true`. It still takes stock from those that do.

**Test.** The simulator's `a_machine_that_is_resumed_twice_uses_no_key_twice`. Two runs of one seed stand for the two copies. It also shows the
repeat with the setting on.

**Cost.** Regular mail over a path of up to 16 Mbit/s sends its key shares with the message, about a quarter of a large one's bytes. The wait was not
measured. The lab switches the setting on, so that its seeds and figures stay as they were, and stock stays tested.

**Tried, and wrong guesses.** Argued, and not built. The kernel's notice of a new machine generation comes too late to rely on, and not from every
host. Stock could be spent only once most relays have answered a ping that left after the message came, since only one copy can go on with a TLS link.
That costs a round trip for each such message, on the thin links that stock is for.

**Since then.** Stock is [masked](../masked-stock.md) and on by default. Copies whose kernels give the same bytes still drew the same key (K16), until
[each draw was tied to its purpose](../hedged-draws.md).

**What is left.** [The open TLS links](resumed-links-repeat-their-nonces.md). The rest of W24 has no fix: an office's provider carries all its shares, and a relay must know where to forward.
