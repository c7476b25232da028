# A large file's content type was dropped without a word

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** `send --content-type` with over about 80 encoded bytes exited 0, and the file arrived with no type.

**Cause.** A piece carries its file's type inside its own, which has 255 bytes in all.

**Fix.** `send` refuses a type that was given and does not fit. One that was guessed from the file's name, by `send` or a browser, is still
left out.

**Test.** `tests/once.rs`, `a_large_files_type_arrives_or_is_refused`.

**Cost.** Such a send needs a shorter type.
