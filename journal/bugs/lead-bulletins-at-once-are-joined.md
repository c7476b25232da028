# Bulletins to several sites at once, under one key, were joined

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** Eight requests all got 202 and one id, so a cancel of one stopped all. One after another, seven get 409.

**Cause.** The key was looked up before the messages were accepted, and recorded after. The messages' own keys differ by recipient, so the store saw no conflict.

**Fix.** A member takes keyed bulletins one at a time, and catches up with the log first. If two members accept one each in the same moment, the later keeps an id of its own, and a repeat of it gets 409.

**Test.** `of_bulletins_to_several_sites_at_once_under_one_key_only_one_goes`. The race between members is `tests/bugs/clients/one_key_at_two_members.py`, expected to fail.

**Cost.** Keyed bulletins wait for each other's commits.

**Weighed.** One key in the store for the whole bulletin would refuse that race too. But it must ride on one recipient's message, who may be left out for lack of room, and 0.4's bulletins have none.
