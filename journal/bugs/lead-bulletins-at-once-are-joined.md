# Bulletins to several sites at once, under one key, were joined

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** Eight requests all got 202 and one id, so a cancel of one stopped all. One after another, seven get 409.

**Cause.** The key was looked up before the messages were accepted, and recorded after. The messages' own keys differ by recipient, so the store saw no conflict.

**Fix.** A member takes keyed bulletins one at a time, and catches up with the log first. That still let two members accept one each in the same moment. So a bulletin
first claims its key for its site, in the log, and is accepted only while that claim stands. One that displaces a claim then looks in the store for the other's messages.

**Test.** `of_bulletins_to_several_sites_at_once_under_one_key_only_one_goes`, and for members `tests/bugs/sending/one_key_at_two_members.py`.

**Cost.** Keyed bulletins wait for each other's commits, and a new one takes one commit more.

**Weighed.** One key in the store for the whole bulletin would refuse that race too. But it must ride on one recipient's message, who may be left out for lack of room, and 0.4's bulletins have none.
