# One path above the log: its shape

Plain offices and members reach the store by two paths. A plain office's committer hands commands with their content to
`Store`, which writes `bodies` itself. A member writes content to its holders first, proposes an entry with stand-ins, and
swaps the real content back in after applying. `Role` picks between them inside the store, and no simulator runs the second.
Most lost mail has come from there (`journal/bugs`: 30 pages on members' lifecycle, 52 on damage).

Damage, files and claims all had to be redesigned at once, and each touches both paths. The question was whether to merge
the paths first.

| option | cost | verdict |
| --- | --- | --- |
| Merge the paths first | An estimated +1,200 −2,300 lines at high risk, during which three fixes for lost mail wait | No: the losses come first |
| Fix each path separately | Every fix twice, and once more at the merge | No |
| Fix the shape now, and merge later | Four rules, below | Chosen |

Nothing was built for the first two, so their costs are estimates from reading the code.

## The rules

1. **One command decides.** Whatever a client or a peer hears of is decided by applying one command to `Tables` in
   `protocol::store`. Claims broke this: the API searched, granted and undid, so two repeats could each believe that they had won.
2. **Content comes first, and a command only names it.** Blobs have a bounded size, so a file is many blobs under one row.
   Applying reads no content and no network.
3. **Damage is found below `Tables`.** It is an error of one of three kinds: I/O (try again), damaged (certain) or
   inconsistent (our own bug). Members that agree on commands then agree on outcomes.
4. **A figure that can stop mail is derived from rows,** as R21 asks.

Code that keeps these rules does not care which loop commits it. The merge then replaces the two loops by one over a local
log or Raft, and deletes `Role` and the stand-ins.

## The crates

`node` had 35,500 lines. It is now `store`, `node`, `api` and `office`, which depend one way. The only imports that ran against
that order were `Clock`, which the store needs, and the HTTP listener, which a relay's metrics share. Each moved down.
`office` is one file, and is a crate because it needs the API while the API needs the runtime.

## Content goes by its place in the command

A member applies a command that has no content, and the tables must find each body among the blobs that were written ahead. Its stand-in was a slice of a leaked
buffer, whose address gave the slot's number. A key's stand-in had the number in its first bytes. Any code that copied or trimmed a body would have stored another message's.

| option | cost | verdict |
| --- | --- | --- |
| A reference in `Content` and in `Key` | About 60 places build one, and all but the log's would say "none" | No |
| `Command` generic over its content | Every function of `protocol::store`, and the released logs' types | No, though only this rules out reading a body of zeros |
| The tables are told a draft's or a keying's place in its command | Two signatures of `Tables`. The log's format stays. | Chosen |

Applying also read a parcel that the log passes to this member, from another member if need be, under the lock of the reader that mends copies. A silent holder
stopped all applying. A task now reads those in the log's order, and shows them to the office after their batch. To the office that is an entry which came a little later.

The two commit loops and `Role` remain, and a plain office still writes content inside its commit.

## Replaying an earlier version's log

Accepting gained two fields of the envelope, and `power_cut_before_upgrade` then lost 19 of 19 queued messages. Replaying an entry of 0.5 added them too, and that version's keys
were bound to envelopes without them. A translated entry now says that it is one, and its mail is stored without them. Any other change to what a command decides has the same risk.
