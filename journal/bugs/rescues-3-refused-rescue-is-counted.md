# A rescue that a full disk refused was counted

**Found by.** An independent tester (a model): `splitmesh_rescues_total` read 23, and the audit had one.

**Cause.** The office counted a key as it asked the store for it, and a full disk is asked again each second. `splitmesh_keyed_messages_total` had the same fault.

**Fix.** Both count what the store says that it keyed, at the member that holds the conversation. Subtracting at each refusal would have made a counter fall.

**Test.** `a_rescue_that_waits_for_room_on_the_disk_is_counted_once`.
