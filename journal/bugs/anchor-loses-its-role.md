# An anchor whose role was erased confirmed old rules after "Published"

**Found by.** An independent tester (a model), on a suspicion of the anchor's author.

**How it showed.** An honest anchor was cut off with three operators of eight. On the other side the delegate's key was rotated on an export from before the anchor's naming.
A revocation then read "Published", and two minutes later the revoked office read new mail. A delegate's folder from a backup did the same by making the anchor an observer.

**Cause.** Publishers waited only for offices with both the role and the claim. `delegate anchor` leaves a former anchor a role until it drops the claim, but any other statement about its roles overwrote that.

| option | cost |
| --- | --- |
| Wait for every claim, with or without a role | Any seized office could hold up every publication, and change the lists' digest at will. |
| Have the commands refuse to erase the role | A statement also spreads from any node's folder at its start. |
| The claim encloses the delegate's naming, and counts until it is dropped | It would close the leak for restarts too. It changes the profile's format, and a retired key's naming must still count. Not built. |
| **Each node remembers whom it has seen act** | It is lost at a restart. |

**Fix.** Relays and offices wait for such an office until it drops its claim, which it now does with no role too, or its key is out of force. `--former-is-stopped` sets a role bit of its own (16),
so that a person's word differs from an erasure.

**What that left.** The leak returned once the publisher and a quorum's worth of relays had all restarted during the cut, or if a rotation suspended the anchor's *key*.
[Relays now note the anchor's term](../noted-anchors.md).

**Tests.** `rotation_drops_cut_off_anchor`, `restored_delegate_drops_cut_off_anchor`, `anchor_outlasts_rotations` and `restarts_forget_anchor_with_no_role`.
