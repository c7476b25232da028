# Folders, names and libraries

## The problem

A newcomer met 52 files side by side in `store`, 48 in `api`, 40 in `roster`, 29 in the group's `member` and 27 in `src`, with nothing to say which belonged together.
Nothing here is meant to change behaviour, a format or a metric, and nothing was timed.

## Folders

Each part is now a folder, mapped by the first lines of the file of the same name. The crates export what they did before, so no other crate changed.
`NAME/mod.rs` would leave fewer files at the top, but most of the project has `NAME.rs` beside `NAME/`.

## Circles of imports in `group`

29 files formed one circle, and 7 another. Now no file or folder is in one, and the maps in `lib.rs` and `member.rs` give the order. No test keeps it so.

| cause | change |
| --- | --- |
| `Process` held state whose types lay in the files of the tasks that use `Process` | That state is under `process/`. The price is that most fields of `Matching` are now visible to all of `member`. |
| `upgrade` both started a group and gave it a rule | The rule is `process/upgrade_plan.rs`. |
| `MemberId`, `Condition`, `View` and `Digest` lay above files that used them | They are in `agreed`. |
| Two pairs of tasks borrowed each other's functions | Those moved down. |

## Names

| was | is | meaning |
| --- | --- | --- |
| piece | piece | 4 MiB of a large file. Users and the formats know it by this name, so it kept it. |
| piece | fragment | One of the ramp code's `z + k` inputs. Older pages here still say piece. "Block", "row" and "shard" were taken. |
| piece | chunk | What a snapshot streams in. |
| piece | ciphertext | What a row names in the file of bodies. |
| `mending` | `custodian` | A member's thread that looks after copies. To mend is what the store does to a bad page. |

A member's threads shared one list of 30 fields. It has 10 now, of which 7 are groups that say who uses them. Every thread can still reach every group.

## Libraries

| ours | library | outcome |
| --- | --- | --- |
| `src/parallel.rs` | `rayon`, which the program links already | Taken. Items no longer start in order, which no caller needs. |
| `logging/queue.rs` | `tracing-appender` 0.2.6 | Not taken, from reading its source. If its queue is full at exit, it calls `println!`. Under systemd that is the same stream as the log that nobody reads, so the node would [never stop](bugs/memory-5-unread-log-stops-mail.md). It also only counts the lines that it drops, where ours logs the count once the reader is back. |

## Duplicates and dead code

We expected copied logic in a product of this size, and found next to none. Outside tests, simulators and the frozen formats, 9 pairs of places share six identical lines. They are signatures, getters and lists of
fields, and stay. The frozen formats repeat today's rows on purpose. A search by name found no unused public item, and two dependencies that only tests need.

## Switches

None said why it was off. Each setting, flag and feature that trades speed or safety now does, and names its page. A flag's reason is a plain comment, so the help is as it was.

`--allow-unsigned` had no page. Exports of 0.2 and earlier have no signature, and must still be checked. But whoever alters a newer export could strip its signature too, so an unsigned one fails unless the auditor asks.
