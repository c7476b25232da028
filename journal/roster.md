# A roster that converges, stays small and survives a key rotation

## The problem

Three needs pull against one another. Updates pass through jammers, so they arrive late, out of order or not at all.
30 relays an hour are replaced, for ever. And 3,600 processes each hold a copy on one machine in the lab.

## How a list is kept

| option | why not, or why |
| --- | --- |
| Sign the whole list at each change | Not built. A relay's update is 205 B (measured), so a 50-slot list is several KB for every office at every change, and a 500-slot list does not fit a frame. |
| A chain of deltas with consecutive versions | Not built. Gaps are plain to see, but 205 B × 30 an hour is 54 MB a year on every node. Checkpoints would bound it, but a checkpoint of 30,000 offices spans many frames and must apply all at once. |
| Keep the latest delta for each place | Bounded, and takes any order. But a missing version may be overwritten or withheld: a jammer that passes on version 7 and not the revocation in 6 makes a node claim 7, and never ask again. |
| **The same, with a seal** | Chosen. The last delta signs the sum of the versions in all places. A node claims a version only when its own sum matches. |

The first idea for the seal was a sum of hashes, which invites a subset-sum attack with old signed deltas, or else a
hash over the whole list at every update. Summing versions needs neither: no place can hold a version above the signer's,
so equal sums mean equal lists. It does not detect every fork, but a signer that forks hurts only its own list.

`churn_grows_neither_the_roster_nor_its_file` holds the bound over 2,000 replacements.

## Offices in a delta

Measured with `roster_costs` at 600 relays and 3,000 offices, by changing `MOST_IN_A_DELTA`. The machine was busy: the
same build loaded in 1.36 ms and in 0.84 ms on two runs, so only the sizes are exact.

| offices a delta | file | memory | load | load and check all |
| --- | --- | --- | --- | --- |
| 1 | 528 KiB | 1,292 KiB | 1.70 ms | 188 ms |
| 48 | 288 KiB | 844 KiB | 0.84 to 1.36 ms | 62 to 92 ms |

48 is about the most of the largest possible entry that fits one update. Relays stay at one a delta: a delta lives as
long as any of its entries, and operators, unlike the delegate, are adversaries who could pad theirs.

The last two columns also decided that a node trusts its own file. Checking it again would cost 3,600 starting nodes
over 220 s of CPU, against 3 to 5 s.

## Rotation

Dropping a list when its key is retired converges trivially, but every office would vanish between the root's signature
and the new delegate's. Pinning the old list's version in the charter fails against a thief, who can sign other
contents under that version. So old entries stay until the new key's list is sealed, and then all go.

The first version (`ebf2997`) did not pass those old entries on, since their key was retired. Working through the
deployment guide showed the trap: a new delegate that took its roster from a running office would have found no
offices, and signed an empty list. They now travel ahead of the charter that retires their key.

## One key under two operators

Refusing the later claim is the obvious rule, and leaves nodes divided for good by what each saw first. Letting the
lower operator win converges, but picks a side. Both claims are kept and the key holds neither slot. That is safe only
because the countersignature covers the slot: no operator can make such a claim without the relay's own key.

## Cards

One version for each office that has signed a card would be over 100 KB at 30,000 offices, and a frame holds 64 KiB.
Versions carry a checksum for each of 1,024 buckets instead, at the price of resending a bucket (about 3 cards at 3,000
offices) when one differs.

## The draft is a roster file

An offline root needs the relays and offices to show who would lose a plan, and the result must be publishable. So a
draft is the roster with the unsigned charter at its end: one file goes out and comes back. The risk is a draft made in
a node's own file, which is trusted unchecked; the commands refuse that path.

## Spreadsheets

Of 50 automatically made variants of a small office list, 38 read the same and 9 were refused with the line or the
cause (control characters in a name, a stray text row, an empty or missing name column, no rows). The other 3 changed
the spelling of a site. One of them mattered: nodes compare sites byte for byte, so `Africa` would have been far from
`africa`. Sites are now lowered on entry.

## Epochs

A field in the card would have changed bytes that released signatures cover, and tied an epoch, which mail waits for, to a
card, which relays ration. So the epoch is a second claim, kept by the same code. Its rank is the epoch first and its own
version second: a stale copy of an office can sign any number of profiles without displacing a later store's.

Until then few offices signed anything, and the versions were 29 B. With a claim from every office they are 7 KB, and an
office exchanges them both ways for each of 30 replaced relays an hour: 0.9 kbit/s by arithmetic, of a budget of 1.

| option | outcome |
| --- | --- |
| 256 buckets | A quarter of that, for ever, and four times the claims resent for each difference. |
| Send the sum first, and buckets on request | A third step, which the ration on answers would block. |
| **Split the digest: 32 bits for claims, 32 for the rest** | Chosen. The pong already says which half differs, and churn costs 30 B again. |

## A large import

Three things were linear in the number of offices for each delta of 48: sorting the index of keys again, looking for a
second delta under the same version, and checking every card against the new list. Each now touches only the delta's own
places. The search for a revoked key, once for each row of a sheet and for each stranger, uses the same index.

| offices | 0.2.0 | now |
| --- | --- | --- |
| 3,000: `roster_costs`, deltas shuffled | 23 ms | 4.5 ms |
| 30,000: the same | 2,100 ms | 50 ms |
| 3,000: CPU of each of 60 real relays | 56 ms | 36 ms |
| 30,000: the same | 1,803 ms | 261 ms |
| 30,000: longest wait of a message sent every 0.1 s meanwhile | 2,112 ms | 374 ms |

Single runs on a machine that was compiling throughout (load 70 on 32 cores), where all 63 nodes check the same 625
signatures at once. Five later runs under loads of 75 to 180 gave longest waits of 0.6 to 1.8 s, against 4.8 and 5.0 s for
0.2.0. To tell a stall from a lack of processors, the same was run with 8 relays and a policy to fit: 58, 90 and 102 ms,
against 30 to 40 ms before the import and 2,365 ms for 0.2.0. It has not been run on an idle machine.

The indexes cost memory: 11.2 MB in place of 8.4 at 30,000 offices, with that of names, which relays
never build.

## Saving

`roster update` as root left a file that the node could not append to, and the node only logged that. Keeping the owner
fixes that case and no other. The node now has a second copy of the roster beside the file, which shares its entries, and
after any failure writes the file afresh from that: a failed sync, a deleted file and a wrong owner are then one case. It
runs on its own thread, since an import meant 625 syncs between frames. Sending that thread snapshots was the first idea,
but each snapshot makes the next delta copy the whole list.
