# A bulletin's text goes, though no office has room for its file

**Found by.** An independent tester (a model).

**Promise.** [The page's guide](../../docs/page.md): only "a letter of over 12 MiB can run out of room part way".

**How it shows.** Every office of a bulletin has 6 MiB left of its part of the outbox. A text with a file of 9 MiB gets 507, and the text is accepted for all. A plain letter stays a draft, since [its fix](letter-of-9-mib-goes-in-part.md).

**Cause.** After a refusal, `Plan::check_room` asks again for a bulletin with no recipients, which passes even if all are full.

**Fix.** It then asks for each office in turn, until one has room.

**Cost.** One refused command for each full office before that one.

**Test.** `page/bulletin_with_no_room_goes_in_part.py`.
