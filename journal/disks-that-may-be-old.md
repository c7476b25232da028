# Two places that trusted a disk which may be old

## The problem

A node cannot tell a restart from a disk that was put back. The start rule of members honours that, and so does a plain office's first start on copied files. Independent testers (models) found a way round each.

**Replacing a member.** Members 2 and 3 accept mail while 1 is off. Then 2's disk goes back, and 3 is down. The other two rightly wait for 3. But `member replace 3` counted both as having their logs, declared 3 dead, and
[lost the mail](bugs/replace-beside-an-old-disk-loses-mail.md) unasked. It had counted only silent voters and empty disks.

**An old founder.** A plain office grows to three. Its first folder is put back to when it was plain, and starts once with no link. That start finds the files to be copies, and marks the store `Old`. Only its memory said why.
At the next start the store looked like a restored backup, which may take an office over. It did, and gave a used idempotency key a second id.

## The design

A voter that still polls after its start counts as lacking its log. If most voters lack theirs, declaring a member dead needs `--lose-mail`.

A plain store that opens as its office's latest records `may_be_copy`. It stays through every change of the epoch state, and through a repair. Only a choice clears it: a restore, `key adopt`, or deleting the mark that a refused folder leaves.

## Options

| option | outcome |
| --- | --- |
| Have the replaced member refuse to erase entries that the office lacks | Not built. The mail is by then gone from the office, and its keys can be used again. |
| Trust a rebooted voter whose log matches the other's | Not built. An old disk matches a member that was off, which is the very case. |
| A new epoch state for copies | Not built. A dozen places ask whether a store is `Old`, and each would have to ask twice. It would also be lost while a claim is under way. |
| Set the flag only when files are found to be copies | Not built. A snapshot leaves no such trace. Its store becomes `Old` on the relays' word, and a crash before the mark is written would forget why. |

## Wrong guesses

- That nothing relied on the forgetting. The refusal's own advice did: "if no other member is left, delete the mark and start it again" worked only because the second start forgot. The flag is now cleared just after the mark is durable.
- That the first version of that cleared it. It changed the totals in memory and committed nothing, and the folder was refused for ever. The script's last step caught it.

## Costs

With one of three gone and another rebooted, `replace` needs `--lose-mail`, though usually nothing is lost. So does replacing a member that stays away after all have lost power.
Four scripts and two tests of exactly those cases gained the flag, and still demand the same outcome. The operators of the two simulators add it when the refusal asks, and their checkers still allow no loss.

## What an independent tester (a model) tried

- One member dies and two run: `replace` needs no flag, for a leader or a follower, and also after another's later crash (`replace_of_one_needs_no_waiver`).
  If two processes die in the same moment, the one that returns waits as after a reboot, and the flag is needed. It then suspends every scoped token.
- A kill just after the `outdated` mark appears. The folder never served unasked. If the kill comes before the flag is cleared, the mark must be deleted twice, and the second refusal gives the same advice.
