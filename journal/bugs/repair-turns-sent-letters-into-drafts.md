# After a repair, delivered letters were listed as drafts

Found by an independent tester (a model), and fixed.

With one page of `documents` lost, 20 of 100 delivered letters were ready to be sent again.

**Cause.** Only a separate document makes a letter a sent one, and a lost document left no trace.

**Fix.** Where sound pages cannot rule out such a document, the repair leaves an unreadable one. The letter then shows an unknown fate. A true draft whose place lay on the lost page shows so too.

**Test.** `damage/repair_turns_sent_letters_into_drafts.py`
