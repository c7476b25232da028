# A mailbox holds whole messages under a cipher (W20)

**Found by.** The project's own documents, which admitted it.

**How it showed.** By reading: mail for an office with a mailbox rests there on X-Wing and AES, and not on the sharing.

**Cause.** One machine holds all that the recipient needs.

**Fix.** None is possible for one mailbox. A holder from which the recipient alone can get a message must hold enough to determine it, so only a
secret of the recipient can protect it. For that to be unconditional, the two offices would need as many secret bytes as they send, agreed ahead. An
office has no mailbox unless it asks for one and the delegate allows it. The brief's promises are about relays and operators, and each leg keeps them.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Send a pad ahead by way of
shares, or split the mail over several mailboxes.
