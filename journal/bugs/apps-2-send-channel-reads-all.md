# A token that named only a channel to send on read every channel

**Found by.** An independent tester (a model), on real processes, after its author had noted the rule.

**How it showed.** `token create --can send,read --send-channel x` listed the mail of all channels, personal ones too.

**Cause.** A way for which no channel was named had all of them. Personal links need that for sending.

**Fix.** Once a token names any channel, it reads only those named for reading. `token create` says so if that leaves none.

**Test.** `tests/bugs/applications/groups_and_one_way_tokens.py`.

**Cost.** A program that reads all channels and sends on only some needs two tokens.
