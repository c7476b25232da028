# A letter's text can take the room of its file

Found by reading [the fix that checks a letter's room](letter-of-9-mib-goes-in-part.md).

**Promise.** [The page's guide](../../docs/page.md): only "a letter of over 12 MiB can run out of room part way".

**How it shows.** A recipient's part of the outbox is 10 MiB, and a personal link sends a text with a file of 9 MiB. The text goes, and the letter reads "Not all sent".

**Cause.** A file of over 8 MiB has a commit of its own, and the check holds no room. A token's first message may fill a recipient's part, but its second only seven eighths. An earlier file's key can take the room too, as an independent tester (a model) saw with files of 2 and 9 MiB and a token's limit of 12. By the code, the same can happen if other mail takes the room between the commits, and to one office of a bulletin that has room only for the text.

**Fix.** Such a letter's room is checked once, for all of it. Once its first commit is accepted, the outbox's limits refuse none of the rest. Only one such letter goes at a time, so a limit is passed by 12 MiB at most. A full disk or a crash between the commits still leaves **Send the rest**.

**Test.** `page/text_takes_the_room_of_its_file.py` and `page/key_takes_the_room_of_the_next_file.py`.
