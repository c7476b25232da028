# An office's closing gives nothing back

**Decision.** A node takes no closing of an office, and no statement of a retired delegate key, that would undo a revocation which it holds. Only the root and the new key can do that.
The new key's attestation reopens a handover that only an office has closed.

## The problem

A holder [took a closing once a quorum showed it](closings-need-a-quorum.md). That assumed that the quorum descends from the one that had the revocation. It does not after
[`attest-stopped`](bugs/closings-by-file.md), nor after the relays have lost their rosters. Five scripts showed the seized office reading new mail.

## Options

| design | verdict |
| --- | --- |
| Only the new key closes | Not built. It is the smallest, but a rotation alone would retire no key, which `retired_key_revokes` demands. |
| `attest-stopped` first adopts what its office holds | Built, as commit e37b90db. It fails `attesting_office_missed_revocation`, adopts a thief's voidings too, and can refuse in an emergency. |
| A node takes any closing only while it is level with a quorum | Not built. Files could carry no closing, so a retired key could revoke at each new relay. |
| **A holder never takes it** | Built. It replaces the held closings and the count of who shows them. Alone, it leaves the attesting office refusing the revocation while headquarters offers it. |
| **An attestation reopens the handover** | Built. Holders then spread the revocation by the usual sync. Alone, it does nothing where nobody attests (`relays_lose_revocation_to_closing`). |

The last two were run only together. What each leaves alone is from reading the code.

## What else it needed

- **`take-over` signed nothing once an office had closed,** so a holder of an unpublished revocation would have waited for good. A new key's folder now holds no closing of its own handover, and always seals.
  That also lets it adopt what a thief's closing would have hidden from it.
- **A closing drops the old key's statements, with its seal of the key before.** Reopening would have woken every earlier key. The pin now says which were sealed. My first try refused those keys
  always, and the property test found two copies that never came level, since neither had the seal. They are now refused only after an attestation.
- **A retired key had two ways past a holder with no closing.** It could seal its own predecessor's open handover, and it could answer the stamp that kept a seized successor out.
  The same rule now covers both. An answer counts in the edition, so an office that took one is not confirmed by relays that refused it.

## What it costs

A node that took a retired key's late revocation used to drop it when the cut healed. It now keeps it until `take-over`, which its `doctor` asks for, and its mail may wait. After `attest-stopped` the retired key can
revoke again until `take-over`. Both are stops in place of a leak.

A closing that drops only a grant is now taken at once. The grant was not in force, and the new key can sign it again.

## What remains

An office that never had the revocation, and has the closing, refuses it until an attestation or the new key's adoption. If a quorum is in that state, that office writes to the key. Its disk and theirs are those of
`retired_key_revokes`, where the same statement was signed after an honest closing. Only the holder knows that it was published, and a thief would say the same.
Signatures of the relays that published it would not help: they have left or lost their disks, and no bound on bad relays covers the keys of those that have left.
That was wrong for relays that are restored with their keys, and [such signatures have since been built](bugs/rotation-past-a-revocation.md).
