# The repeat of an accepted send got 404 after its recipient was renamed

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** A client that had lost the first answer took a delivered message for unsent.

**Cause.** The name was looked up before the key.

**Fix.** If the name is unknown and the key is in force, the repeat goes to that message's recipient, and is checked as any repeat is.
Batches do the same.

**Test.** `tests/bugs/sending/repeat_after_rename.py`.

**Cost.** At first a mistyped name got the first id too, which [was a bug of its own](tools-7-repeat-to-an-unknown-name.md).
