# Nodes of different versions get no link, and health says what stops mail

## Versions

Relays of 0.3 to 0.5 linked to each other, and offices told their protocols apart in control frames. So every change to a pong or to the roster
needed a fallback, and three of those were open bugs: relays of 0.4 voted with all their operator's votes, a new id stopped old offices, and a rotation was never published.
Unsigned parcels, kept for what a mailbox held, let a thief forge mail for 30 days.

| option | verdict |
| --- | --- |
| Keep linking, with a fallback for each change | No. The roster changes shape, and there is no fallback for that |
| A new ALPN name, and nothing else | The handshake fails before any key is proved, so nobody can be named |
| A new name, with `splitmesh/other` and the old names behind it | Chosen. The handshake proves the key and ends. It works towards later versions too |

A sender never meets its recipient, so a relay that has met the recipient under another version answers the sender's control frames with one byte. Jammers can
lie, so that is believed from more relays than they are, and it changes only the reason.

The first build called a revocation published once the upgraded majority had it. Relays of 0.4 need no quorum, so the rest would have gone on carrying mail to the seized office.
Then any seven relays of another version held publication up, which let one slow operator do so. Now they count only outside the largest operator among them.

An unsigned parcel is now dropped like an altered one. The sender's inquiry at its next start finds the gap, and it seals the mail again. That needed no code, and costs up to three shifts of each office.

## Health

With 5 of 12 operators dead, a safe plan was left and no quorum. All three signs were wrong for one reason: "not confirmed" was taken for "still starting".

| sign | cause | now |
| --- | --- | --- |
| `fleet` had nobody in trouble | An office sent no report until its links had settled, and they never did | It reports after 15 s at the latest |
| Mail read `queued` | No reason had a name for it | `no_quorum` |
| A relay's `doctor` passed, as did a vacated relay's and one that never joined | It only shook hands, and a relay shakes hands with anyone | The relay keeps its own verdict in `standing.json` |

For the relay, `doctor` could have counted votes among those that answer it. That would repeat the quorum's rules, and still miss a relay that the others turn away.
A socket would need a server in every relay. The file changes only when the verdict does.

A member of another version looked dead, so the advice was to replace it. The command now also shakes hands with each earlier version's first byte, and refuses to remove a member that answers to one.

## What upgrades from 0.2 to 0.4 had left

| bug | fix | tried or weighed |
| --- | --- | --- |
| An old store that was used beside its finished copy | A refusal that says which of the two to move | Comparing commit counts misses a store that started rolled back |
| Ledgers that 0.4 had forgotten | The upgrade counts every span, and marks a gap | The look at the first 1,000 orders, in every export, is gone. The mark was thought to make members differ, but pruning is each member's own |
| A key of 0.4 after a rename | The upgrade gives each key its recipient's present name | A 202 for any unknown name would accept mail for a misspelt office. A rename before the upgrade, or a store that came by way of 0.5 or a backup, still gets 409 with the first id |
| A key of 0.3 has no fingerprint | It is bound as it is read, and members read it only once they have adopted one copy | The binding alone adds little, since one row already pairs key and body. The wait is what stops two members from using one key on two bodies. No test makes members of 0.3 differ |
| A channel of 0.3 keeps its number | Not fixed | A new stream that waits until the old has settled stops for good behind uncollected mail. One that waits only for delivery loses the old spares as superseded when the recipient loses its disk. An alias that travels by shares would work, and is a change to every frame that names a stream |
