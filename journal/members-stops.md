# Which stops no design avoids

Each proof gives two histories that the deciding nodes cannot tell apart, and the promise on each side.

## A reboot while the voters are a bare majority: proved

A runs, C is silent, and B has just rebooted.

1. C died while B was down, and nothing was confirmed since B's disk was written.
2. B started once before, while A was cut off and no member had a link. B and C accepted a keyed send. C then died, and B's disk went back to before that start.

A and B have the same bytes in both, and so have the relays, since an office must accept mail with no link. So no witness helps, even if the link is back.
To serve in 1 is to serve in 2, where the office forgets accepted mail and gives its key a second id, though only one disk has failed and C still has both.
That breaks the promise that any one member can be lost with its disk. [Taking C's vote away first](bugs/known-41-restart-waits-for-a-dead-member.md) forbids 2, but then B's loss stops A and a returned C, which breaks the same promise.
Only a counter in hardware that cannot go back would tell them apart.

An independent tester (a model) tried to refute this: it stands, but a planned reboot needs another history. B could promise A at a clean stop to start only with A, which forbids 2. That falls to [the history in which A is replaced while cut off](bugs/known-41-restart-waits-for-a-dead-member.md).

## A founder's plain folder accepts mail with no link: proved

1. A plain office restarts with no link.
2. That office grew, and its machine was put back to the disk of 1. It has no link, and no member reaches it.

The machine is the same in both. It must accept in 1, so it does in 2. What it accepts [is kept, listed and can be saved](bugs/old-founder-drops-its-mail-in-silence.md).
Where members do reach it, their call could stop it sooner. That is not built.

An independent tester (a model) tried to refute this: it stands for accepting. It does not show that a person must send that mail again, so that stays a known issue.

## Two equal zones stop when one is silent: proved

1. The other zone is lost.
2. Only the line is cut, and neither zone has a link.

If each zone goes on in 1, both do in 2, and give one key two ids. If only one may, the loss of that one still stops the office. [A person's word](bugs/lost-zone-cannot-be-replaced.md) ends the stop.

An independent tester (a model) tried to refute this: these histories cover only an office with no link, since the relays could otherwise choose one zone. The stop stands for another reason. The chosen zone would accept mail during a cut, and its loss would then lose that mail, which two zones promise to keep.

## A lone office whose log is emptied: not proved

1. Its last commit accepted a send under the key K.
2. It accepted one under another key.

With that commit gone, both leave the same disk. A send under K must get the old id in 1, and is new in 2. So to serve is to break the promise of idempotency keys, or to refuse every keyed send.
It could serve reads and sends with no key, but the lost commit may as well have been a cancel or a collect, which it would then undo. The proof does not cover keeping the log twice, which doubles its writes and is not built.

An independent tester (a model) tried to refute this: it fails, since it assumes that the log has the only record. Each commit already syncs `commits` before anyone hears of it, so that file could hold the commit's frames with no further sync. This is [an open bug](bugs/deleted-log-loses-mail.md).

## Not proved, and not fixed

| case | the design that would help |
| --- | --- |
| Two replicas differ, both pass their checks, and the third is behind the log | Hash every written row into the digest, and keep the last matched state until the next match. The third copies that state, applies the rest, and decides. |
| One member is damaged beyond its parity while another is down | The same: the damaged one copies the last matched state, and applies the rest itself. |
| All three are damaged beyond their parity, in different rows | Merge their rows. |

None was tried in code. The first two need a snapshot of an earlier commit that outlasts a restart, which SQLite gives only while no checkpoint passes that commit.
The first case takes bad memory or a bug: a page that is bad or stale fails the member's own check.
