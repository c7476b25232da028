# Bulletins under confirmed rules

**Decision.** A site's or a group's offices are worked out only while relays confirm the roster (`outbox/audience.rs`), for the API and the page alike. A request waits five seconds for that, and then gets 503 `busy`.

## The problem

An office that had been off accepted a bulletin by its old roster. Keying waits for confirmed rules, but by then the bulletin was plain messages to named offices.

## Options

| option | verdict |
| --- | --- |
| Keep the group with each message, and fail it if its recipient has left | Not built. It needs a new field in the store, and an office that had joined would still miss it, unreported. |
| Accept the body, and make the messages later | Not built. The answer names the recipients and those left out, and later mail would overtake it. |
| **Refuse until the rules are confirmed** | Kept. A short deadline is refused in the same way. |

## Costs

- An office with no link cannot queue a bulletin to a site or a group, nor repeat one under its key. On the page it stays a draft, and goes if the tab is left open.
- A bulletin to all is still accepted, since keying stops it for a revoked office. It misses one that was enrolled while the sender was off.
- An office that leaves a group after a bulletin was accepted still gets that one.
- Six tests of sites had run with no relays, and now have them.
