# A 409 told a token of mail that it cannot open

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** A new token of an old name, with other channels, used an old key. The error gave the id and recipient of the old mail, or the bulletin's id.

**Cause.** Keys pass to a token of the same name, and two errors quoted what the key had sent without asking whose channel that is.

**Fix.** They do so only for a channel that the token opens.

**Test.** `a_conflict_names_no_mail_of_a_channel_that_the_token_cannot_open`.

**Cost.** None.
