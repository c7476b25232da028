# A prompt rejection is not heard while others follow it

**Found by.** An independent tester (a model).

**Promise.** A message that its recipient turned down reads `rejected` (docs/api.md).

**How it shows.** Both offices are on, and a reader rejects each form as soon as it is listed. In one run 23 of 200 stayed `delivered`. They stay so while one more is rejected every few seconds, and for a minute or more after the last. 0.6 told of all at once.

**Cause.** It came with bd698029. The text can overtake the ack, and `Queue::on_words` drops a text for mail that it does not know to be delivered. Only a retelling mends that, and `send_rejection_note` puts `retell_at` off with every note that has words.

**Fix.** The sender keeps up to 256 such texts for a minute, and takes each once its ack has come. Later notes put a retelling off by one pause at most, which no test shows by itself.

**Test.** `states/prompt_rejection_is_not_heard.py`.
