# Answers that claim more than is known

Ten known issues of 0.7 had one cause: the product had two answers where the facts allow three, or repeated as fact what had only once been true. An independent tester (a model) grouped them.
Each script below was seen to fail on 0.7.

## The audit

**Problem.** An export passed or failed. An office that was killed, moved, off for days or first run with no link failed, because [a snapshot leaves the same disk](unwitnessed.md). So auditors
added `--allow-unwitnessed`, and with it a true rollback of that office exited 0. Lost history also failed the days before it.

| option | outcome |
| --- | --- |
| Pass an office that has only crashed | No design can: its disk and its relays' memory are those of a rollback. The first draft of `first_run_with_no_link_fails_the_audit` asked for a pass, and was wrong for the same reason. |
| Keep the waiver beside a third verdict | It would still turn a doubt into exit 0. Deleted. |
| Every gap is "cannot tell", and only a breach, an alteration or a recipient's word fails | Built first. A rollback that the relays had noticed, and that the office had logged, then exited 5 by itself, where 0.7 exited 1. |
| Every new epoch still fails | A move to another disk claims an epoch just as a rollback does, so honest offices would go on failing. |
| The same as the third, and the relays' word fails too | Chosen. |

The relays' word lived only in the process that heard it. The store's header is the first field of a row, so it cannot grow without a conversion, and the next rollback would undo it anyway. It went into the office's
profile in the roster, as an optional field beside `store_since`: no new command, and a restore keeps it. If the office dies between the notice and the signature, the audit says "cannot tell".

**Two things that the third verdict uncovered.**

- Recipients' word was ignored for the time before an office's store took over, since such an export failed anyway. With that now only a doubt, a restore that had provably lost a ledger would have exited 5.
  The word now counts back to `kept_from`, when ledgers last expired. Counting it back for ever would blame a moved office for ledgers that had only aged.
- A ledger that its office could not read was listed as a `BREACH`. It is now a doubt.

Damage that an office admits to is a doubt too, also when a recipient has that mail: nothing went back, and nothing shows a breach.

**The waiver's users.** Scripts gave it to look past `unwitnessed`. Each doubt now has a `cause`, so they ask for the exact set of causes, which is stricter than an exit code.

## `exposure` of sealed copies

A parcel is a message of its own, and its original named it only until it was held.

| option | outcome |
| --- | --- |
| Say only that there are sealed copies | The number that a sender wants would still be missing. |
| Note the parcel when it is keyed | The original may have settled by then, and would never learn of it. |
| Note it whenever the original's row is written as `Deposited` | Chosen. It costs no read or write, and one byte in a row with none. The history has a column that a block leaves out if it is empty. |

The top figures are those of the first direct sharing, if there is one, so they are what 0.7 showed wherever it showed any. Showing the earliest sharing instead would have kept them constant, for one more stored flag. `sealed` says
how many sharings are parcels. Copies that 0.7 sealed stay uncounted, and a parcel's ledger can expire before its message.

## The rest

| claim | change | why not more |
| --- | --- | --- |
| `other_version`, for 15 minutes after an office was upgraded | Relays no longer speak of offices, and such mail reads `recipient_unreachable`. | [Three fixes](bugs/upgraded-office-never-publishes.md) had each narrowed it, and no relay can know that an office which is off has been upgraded. The frame still parses, or relays of 0.7 would count as sending junk. |
| Damaged mail "is being fetched again" | It "comes again only if its sender still has it". | A restored sender does not know the message, so it has nothing to answer with. |
| 1,024 unread in an empty inbox | After an incomplete answer, an index that holds too much walks once more from the newest, and answers `indexing` meanwhile. | Walking until the counts agree never ends while a program collects, and the page asks again at once while it reads `indexing`. |
| "A block of `bodies` is bad" | Only the thread that gives out the space warns, as it writes the block again. | A reader cannot know that its row is stale. It also blamed its own disk for another member's copy. |
| Any lack of room at a start blamed an upgrade | It names the lack of room. An upgrade says its own need. | |
| `doctor`: "none on port 443" | "no answer on port 443 (3 tried)". | Trying every second address would double the handshakes on a satellite link. |

## What an independent tester (a model) found

| tried | outcome |
| --- | --- |
| An office whose oldest ledgers have expired starts with no link, and exports | **Exit 1, "its disk has gone back".** It cannot date what has expired until it hears the time, and the check took "unknown" for "nothing". Such an export is now always a doubt, and no word counts against it. So a rolled-back office that exports then gets exit 5, and is asked to export again. |
| 40,000 messages in the inbox. A program collects one, the page asks, and the program collects the rest. | **Open, as in 0.7:** the next answer still counts unread mail. A complete answer spends only 40 ms on looking for collected mail, and the next goes on from there. To answer `indexing` meanwhile would do so after every collect in a large inbox. It showed once in four rounds of constant collecting, for one answer. |
| `rolled_back_at` among 48 relays and two offices of real 0.7 | They store it, use the mailbox that the same profile names, and give it back after all have restarted. |
| A stop or kill 0 to 50 ms after the notice of a rollback, 8 times | Exit 5 in five, exit 1 in the three latest, and never 0. |
| Honest offices and members: kills in quick succession, starts with no or half the relays, pauses, a move, a restore, a wiped member, a twin that stands down | No exit 1 in three shuffled runs. |
| Listing 4,001 messages with sealed copies, at three members | All show the same `exposure`, a wiped member too. Held, it takes 0.07 to 0.11 s of processor against 0.05 in 0.7, and collected 0.2 s against 0.02. One run, on a busy machine. |
| Members with syncs of 150 and 400 ms, read while a program collects, for a minute | No false bad block. But 0.7 showed none either, so this proves nothing. |

From reading: evidence of a rollback also fails the days before it, since a recipient keeps only the last message of each start, and the relays do not know how far back the disk went.
