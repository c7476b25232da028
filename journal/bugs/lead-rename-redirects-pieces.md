# A rename during `send` gave the rest of a large file to another office

**Found by.** An independent tester (a model), by reading. A script then showed it.

**How it showed.** The recipient was renamed while `send` handed a file over, and another office took its name. The later pieces were accepted
for that office, and `send` exited 1 with "not the pieces of one file". After a rename alone it stopped, and the same command could not carry on.

**Cause.** Each piece is a request of its own, and each looked the name up again.

**Fix.** The first piece's id says which office it went to. The later ones name that office in the header `Recipient-Id`.

**Test.** `tests/bugs/files/rename_redirects_pieces.py`.

**Cost.** One more header in the API.

**Tried and set aside.** Checking each receipt's recipient needs no header, but comes after that piece is accepted, and a cancel may be too late.
The staff page already sends by id.
