# A message that could not be split failed its whole train

**Fixed.** The builder doubted it, and an independent tester (a model) fixed it.

**Cause.** A stored body that passes its checksum and does not fit its key makes the split fail, which does not say whose fault that is. All messages of the train were withdrawn as `corrupt`, and a train can now span channels.
Damage that a checksum finds always failed only its own message.

**Fix.** After such a failure the train's messages go one by one, under the same ledger, and only one that fails alone is withdrawn. A rescue would have been wrong: it would sign and send the altered body.

**Test.** `a_damaged_message_fails_no_other_of_its_train`
