# One member's damage is never the office's loss

**Problem.** Five bugs let one bad bit at one of three members cost mail or keep a member down. In two, a rebuilt database got good checksums, and the digests, which cover outcomes and not rows, did not show what it lacked.

| option | verdict |
| --- | --- |
| Make the rebuild stricter: check each row's number, and that each ledger and blob is found | Not tried. It is a list of columns that someone must keep complete, and the last such list was not. |
| Refuse `repair` at a member | An office whose every database is damaged needs it, and with the others off the command cannot tell. |
| In an upgrade, count a damaged member as an empty disk | It loses all where every member has the same bad row, as after an earlier snapshot. |
| Never rebuild at a start. Mark what `repair` or an upgrade makes of a damaged database, and use it as a last resort | Taken. One mark, `data/salvaged`, and one rule, `report/last_resort.rs`, serve both. |

A marked member votes and keeps the log, and asks for a snapshot. It goes on with its own rows once each other member is damaged, behind the log, or declared dead. Of several marked ones the furthest goes on.

**Unsynced pages.** A member must not answer from what a failed sync has dropped. Syncing before each answer would put a second sync on every request. Checking each frame's salt misses a frame whose header lies in a block that was kept. So the process remembers the checksum of each frame that it wrote, which costs one lookup for each page read from the log.

**Costs.** None was timed.

- A bad index at a start now costs a snapshot. With one of three away, the office can wait for that one.
- An upgrade, and `repair` at a member, read the database once more. A removal reads that of each member which stays.
- An office of two stops while one copies. A removal does not end while every member that stays is damaged and cannot copy.
- Pulses and polls have new fields. No stored format changes.

**Not covered.** A store of 0.5 has no checksums. A flipped bit in a ledger's number or its count of users, which keeps the order of the rows, is not seen before the upgrade.

**Sweep.** `tests/bugs/run one_members_bad_block --moment=NAME --cases=N --seed=N` draws blocks at random, and does not go through all. On 0.6, 2 of 16 starts failed. Now [one case](bugs/unreadable-first-block-keeps-a-member-down.md) of 80 does.
