# A mailbox holds whole messages under a cipher (W20)

**Found by.** The project's own documents, which admitted it.

**How it showed.** By reading: mail for an office with a mailbox rests there on X-Wing and AES, and not on the sharing.

**Cause.** One machine holds all that the recipient needs.

**Fix.** None is possible for one mailbox. A holder from which the recipient alone can get a message must hold enough to determine it, so only a
secret of the recipient can protect it. For that to be unconditional, the two offices would need as many secret bytes as they send, agreed ahead. An
office has no mailbox unless it asks for one and the delegate allows it. The brief's promises are about relays and operators, and each leg keeps them.

**Two ways that a second reader (a model) saw.** Neither was built, so it stays open.

- A pad that is sent ahead by shares needs both offices online together, for as many bytes as they will later send. Mailboxes are for those that never are.
  The pad would also lie on disk for days, where a restore makes it serve twice, which leaks to the mailbox with no cipher broken. Beside the cipher it
  would do no harm, but it doubles the bytes on a thin link.
- Splitting over several mailboxes does work against one of them. It needs two or more always-on offices for each recipient, and a new roster entry, parcel and
  receipt. It does nothing against a thief of the recipient's key, to whom each mailbox hands its part.

**Test.** The simulator's `no_one_machine_holds_a_message_that_its_recipients_key_opens` is expected to fail.

**A further reader (a model), on that argument.** Does not stand, in part. It stands for an office with one mailbox. But the page dismisses several
mailboxes too quickly. A thief can fetch the parts only until the key is revoked. The README's case is one mailbox's disk with the recipient's key,
and splitting ends that case, as it ends a broken cipher at one mailbox. Fix: let an office name two mailboxes. One gets fresh random bytes, and the
other the sealed message XORed with them. Each resealing draws new bytes. Mail is `held` once both have their part. The cost is twice the bytes, a new
roster entry and parcel, and mail that waits while either mailbox is down. Each part is an ordinary parcel with its own key and ledger, so R18 holds.
Offices with one mailbox go on as now. The page's other objections are costs, and not promises.

**Erasing old sealing keys (K14).** [Built](../sealing-keys.md). Mail that was fetched or has expired stays shut to a later seizure.
