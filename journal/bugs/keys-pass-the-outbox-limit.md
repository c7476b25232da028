# Keys pass every limit of the outbox: a token of 16 MiB fills all of it, and urgent mail is refused

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "`outbox_mb` counts the disk that mail takes: each body once, also a bulletin's, and its key", and "Allow for the outbox's limit" (docs/store.md). `--outbox-mb` is "The most of the outbox that its mail may take" (docs/cli.md).

**Trigger.** Plain use. A scoped token sends two bulletins of 7 MiB to 13 offices on 120 relays, which do not collect at once.

**How it shows.** The token has 16 MiB and the outbox 64. Both bulletins got 202, and `outbox_bytes` and `bodies` grew to 113 MiB. The office's own urgent note of 8 bytes then got 507 (2 of 2). That is 3.8 MiB for each recipient and bulletin, so 3,000 offices would add 11 GiB for each. With 10 recipients that are away and whose mailbox is down, the sealed copies took it to 154 MiB (2 of 2). Control, the same bodies to one office: passes.

**Cause.** `Demand::judge` in `crates/protocol/src/store/accept.rs` charges only the one body. `key` in `crates/protocol/src/store/outbox.rs` then asks only for free disk, and for no limit. So does `deposit` in `crates/protocol/src/store/parcels.rs`.

**Fix.** The API knows the tokens' limits, so it compares each account with its own and tells the office which have passed them (`crates/api/src/outbox/excess.rs`). Those accounts' spares give up their keys, and their mail is keyed only for an office that answers. No more is sealed for a mailbox while an eighth of the outbox waits for it. The keys of a bulletin under way count against its token, and refuse nobody else's mail.

**Weighed.** Charging every key at the acceptance would refuse bulletins that 0.6 carried. Refusing a key at the limit would let one office that leaves halfway stop the bulletin for all others.

**Cost.** A spare that has lost its key is shared a second time if its recipient loses it. Keys under way can still pass a limit: those of a slow or full office, or of one that leaves halfway, stay until the mail arrives or fails. Only the disk bounds them, and `keys_for_silent_offices_pass_the_limit.py` is expected to fail.

**Test.** `keys_pass_the_outbox_limit.py` and `copies_pass_the_outbox_limit.py`
