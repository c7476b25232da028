# A mailbox that held mail had filled stopped when its offices came

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Three of eight parcels arrived. The mailbox then kept all eight, with `write_error`, for good.

**Cause.** As in [the full sender](store-15-full-sender-delivers-nothing.md): a key without room held up the receipts behind it. The early settling
that existed for this left out parcels.

**Fix.** The same refusal of keys.

**Test.** The simulator's `room::a_mailbox_with_room_for_one_key_passes_all_on`, and `tests/bugs/mailboxes/full_mailbox_wedges.py`.

**Cost.** None beyond that fix.

**Tried and dropped.** Settling parcels early too would have cured only this trigger.
