# A key with letters outside ASCII was another key in `send` than over HTTP

**Found by.** An independent tester (a model), by reading. A test then showed it.

**How it showed.** A program repeated over HTTP what `send --key relevé` had sent, and got a second message.

**Cause.** An earlier fix escaped such letters, on the wrong guess that a header holds only ASCII. That is true only of a value that the HTTP library is given as text.

**Fix.** `send` gives the key's bytes as they are. No release had the escaping.

**Test.** `tests/once.rs`, `a_key_outside_ascii_is_the_same_key_over_http`.

**Cost.** None.
