# The first send after quick restarts waited 14 to 16 s

**Found by.** A script for another bug, which restarted an office in a loop and ran out of time.

**How it showed.** The first `POST` after each restart was answered only after 14 to 16 s.

**Cause.** By reading: a plain office takes no mail until its relays have shown that no twin runs. A relay that still holds a link of the last start, and heard from it lately, takes that for a twin
that may be busy, for up to 15 s.

**Why it is no bug.** The wait has a bound that no relay can move: 20 s from the start, which the protocol's page promises. A timer of the office ends it, and nothing is lost or refused.
It stays among [the slow things](../../docs/known-issues.md).
