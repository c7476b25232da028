# Two copies of a memory image write on one TLS link with the same nonces

**Open.** Found in the project's own documents.

**How it shows.** Whoever records both copies' lines gets the sum of what they wrote before the links broke. If both sent mail of one shape then, that may be the sum of the two messages. Relays gain nothing.

**Cause.** TLS 1.3 numbers its records, and all its ciphers add a key stream that depends only on that number. A key update is derived from the old key, so both copies make the same one.

**Fix to try.** Nothing was tried in code. A private cipher suite with AES-GCM-SIV would show only which records are equal, and older nodes would go on with a standard one. It would put
every link on a suite that no standard covers, and mark its handshakes for a censor. The other way is a round trip before each message, which only one copy can finish.

**Test.** `two_copies_of_an_open_link_use_no_key_stream_twice` forks a session, and is expected to fail.
