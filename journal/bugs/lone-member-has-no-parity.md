# One bad sector lost all mail of an office that had shrunk to one member

Found by an independent tester (a model), and fixed.

No start or repair brought back its ten accepted notes.

**Cause.** Sums were kept only by a plain office. A lone member had neither those nor another member.

**Fix.** A store keeps them whenever it has no other to copy from. See [mending while running](../mending-while-running.md).

**Test.** `members/one_bad_page_of_a_lone_member_loses_mail.py`, and `a_member_has_sums_from_when_it_is_alone_until_it_has_company`
