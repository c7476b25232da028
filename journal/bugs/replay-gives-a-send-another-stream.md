# A replayed send got another stream

Found by an independent tester (a model), on a developer's suspicion. Fixed. `upgrades/replayed_send_in_channel_of_03` shows it.

A channel has had unsettled mail since 0.3. Members of 0.5 accept more for it, lose power and are upgraded. Of 8 messages, 6 then read `failed`, as `corrupt`: 3 had been delivered, and 3 never came.

The log is replayed by this version's commands, and those give such a channel's new mail a keyed number. The log's later entries, and the keys in them, were for the number by name.

| option | outcome |
| --- | --- |
| Translate the streams in the later entries | Not built. Keys are bound to the envelope, which has the number. |
| The tables say that an entry is an earlier version's, and `stream_of` then keeps the old rule | Kept. That mail counts as from before 0.6, and new mail follows it. |

`upgrades/channel_of_03_keeps_its_order` checks that new mail follows the old on both routes.
