# A prompt rejection is not heard while others follow it

**Found by.** An independent tester (a model).

**Promise.** A message that its recipient turned down reads `rejected` (docs/api.md).

**How it shows.** Both offices are on, and a reader rejects each form as soon as it is listed. In one run 23 of 200 stayed `delivered`. They stay so while one more is rejected every few seconds, and for a minute or more after the last. 0.6 told of all at once.

**Cause.** It came with bd698029. The text can overtake the ack, and `Queue::on_words` drops a text for mail that it does not know to be delivered. Only a retelling mends that, and `send_rejection_note` puts `retell_at` off with every note that has words.

**A fix to try.** Send a direct note only after the ack, or keep early words until it comes. Let no new note put off the retelling of older words.

**Test.** `states/prompt_rejection_is_not_heard.py`. The bug is open.
