# The roster's last leaks

Four cases were left by [the roster as a set of statements](roster-statements.md). In each, two histories had the same statements and needed different rosters. So the question was always who can add one.

## A revocation from a restored folder

It voided the key that the folder knew, and a seized successor stayed in force.

| option | verdict |
| --- | --- |
| `roster update` fails if a new revocation leaves its office in force | A folder from just before the first revocation signs the very same bytes again, and one from just after it signs nothing. A node that spreads the file by itself runs no command. |
| It fails whenever the file has an office revoked that is in force | Every old file from between a revocation and its successor would fail, an operator's too. |
| Date the revocation | A promise would rest on the clock of an offline machine. |
| **A random stamp, which a successor must repeat** | Chosen. It is part of the set, so every node takes the successor out of force, by whatever way the statement came. |

A stamp is signed as one more former key, with a prefix that no real key has, so an entry with none keeps its bytes. It costs 32 bytes, and an entry holds five at most: nine would take the largest
statement past 60,000 bytes. My first plan left the stamps among the former keys in memory too. But an office's first store is named after its first former key, so they are split off when an entry is read.

## Closing early

| who must act | verdict |
| --- | --- |
| Whoever has the root's file | The bug. That file goes to each root, and to the new key. |
| A secret beside the draft | It travels with any copy of the folder. |
| Any office | The seized one is an office. |
| A quorum of relays | Their keys leave the roster by churn, so a later node could not check it. |
| The new key alone | Nothing is left of the leak. But a rotation alone would retire no key, which `retired_key_revokes` demands. |
| **The file and the exporting office together** | Chosen. The export names that office, the root's review shows it, and it signs the closing. |

Whoever has both has all that the honest closer has, so no rule can tell them apart. `roster update` therefore refuses a rotation whose exporter has been revoked since, which keeps the root's signature from
someone who has seized that office with the draft. The relays can tell them apart, though, and [now do](closings-need-a-quorum.md).

## A grant that changes after it was listed

`--adopt KEY` covered the key and not its name or roles. A token on the command line would be safe only for those who use it. So the new key's folder keeps a digest of each listed grant, and every way of
adopting checks it. A run that adopts does not renew the list, since nobody reads the rest again each time. A first run that adopts has no list to go by, and adopts what it finds.

## A missed bring-back of 0.5

The set is a voiding by the delegate, and a later grant of the same key by the delegate. A thief of that key can make the same bytes with the old program after the upgrade, since no statement has a date.
One roster must serve both histories, and the second demands that the key stays void. Only a signer above the delegate can add a statement that the thief cannot, and the root already can.
Letting the grant win over voidings with no stamp would pass the test, and give a thief every key that was seized before the upgrade. So it stays, and `doctor` asks for the root's word before a late node starts.
