# A rotation passes over a published revocation

Found by an independent tester (a model), and fixed in two steps. It needs no thief. The scripts' network has no anchor.

HQ publishes Bunia's revocation and goes off. Every relay is restored from a backup, and the delegate's key is rotated through Goma, which was off at the revocation. HQ then returns.

| script | what follows | state |
| --- | --- | --- |
| `take_over_drops_published_revocation` | If `take-over` ran through Goma, HQ dropped the revocation, and the seized office read its new mail. | fixed |
| `closing_shuts_out_published_revocation` | Goma and the relays refuse the revocation, and the seized office reads Goma's new mail. | fixed |

**Cause.** Nothing recorded that a revocation was published, so it looked like a retired key's late one.

**First fix.** Each office notes in its own roster file how far the delegate's list had come when it last saw a revocation published. It takes no seal that undoes one of those, unless the new key has brought that office back by name.
So `take-over --bring-back` now signs the pinned entry again. An office that refuses a seal differs from its relays until the new key revokes again, which the delegate's commands ask for when they run through it.

**Second fix.** The note is unsigned, so it convinces no other node. Now each relay that is asked signs a **receipt**: the root of a Merkle tree over the revocations of the key in force, and its lead among its operator's relays.
An office says "Published" only once it has a quorum's receipts. If a pin misses one of those revocations, the office sends a **proof**: the statement, its path and the receipts. Every node takes that, past any closing or seal.
A retired key gets no quorum of receipts, since a relay that has the rotation signs nothing for it.

**Cost.** A proof takes 5,067 bytes with 600 relays and 2,001 revocations. Each revocation costs every office about as much in receipts. Pings, beats and mail are unchanged.
The delegate's pin grows by 33 bytes a relay.

| design | verdict |
| --- | --- |
| Only the anchor's word passes a closing | Not built. This network has none. |
| Any holder's word reopens the handover | Not built. A thief with one office would say the same. |
| Receipts are judged by today's relays | Not built. After churn, a new node could not take a proof that all others hold. |
| **They are judged by the relays that the pin lists** | Built. |
| Only an office that starts, or is handed a change, collects receipts | Built first, to save those bytes. With the publisher gone, an office that had only heard could convince nobody (`only_a_hearer_holds_revocation`). |
| **Every office collects them, and again after churn** | Built. The note guards it until it has them. |

A proof can come at any time, so nodes now keep a take-over's `--bring-back` for good, and the next pin repeats it. An office that was off meanwhile no longer misses it.

**What remains,** from reading the code:

- There is no proof if the receipts make no quorum of the pin's relays, as after much churn while every holder was off, or if it would pass 60,000 bytes, which is twelve times its size with 600 relays.
  Such a holder keeps the revocation for itself, and the new key must revoke again.
- Whoever has the retired key, and the keys of a quorum of the pin's relays, can revoke until the next rotation, even if those relays have left.
