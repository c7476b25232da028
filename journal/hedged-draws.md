# Random bytes that serve one purpose (K16)

A host need not tell a kernel that it was resumed. Two copies of one image then draw the same bytes, and used one key for two messages. The project's own documents admitted it.

## The decision

Every draw for mail is `bytes XOR BLAKE3(secret; purpose)`, and the kernel gives both `bytes` and a fresh 32-byte `secret` (`crates/sharing/src/hedge.rs`). With a sound kernel the mask is
independent of `bytes`, so secrecy still rests on no cipher. With one that repeats, it rests on BLAKE3. Copies with the same purpose send the same shares to the same slots, which is a retry.

| draw | its purpose |
| --- | --- |
| A train's keys, and its stock's nonce | Recipient, ledger, manifest, each fresh message's hash, and the stock's rows and columns |
| A patch's key | Recipient, ledger and the patch's bytes |
| A batch of stock, and its seed | Recipient, the stock's ledger and columns |
| A parcel's capsule | The recipient's key, header, envelope and body |

Each draw's place and length count too, since one copy's first draw can be the other's second.

## Set aside, on paper

- A mask with no secret. The two keys would differ by a known function of the two messages, which confirms a guess.
- A secret cut from the key itself, by a permutation, which needs no further draw. With a guess, `z` shares give the whole key, and so the secret.
- The processor's generator. Not every machine has one, and no test can show that it helps.

## Tests and cost

`a_kernel_that_repeats_itself_gives_no_two_jobs_the_same_key` runs 15 jobs on one seed. Its namesake for parcels does the capsule, and the simulator's
`a_machine_that_is_resumed_twice_uses_no_key_twice` the whole office. No real machine was resumed. The simulator takes secrets from a generator beside its own, so no seed's run has shifted.

It costs one pass of BLAKE3 over each key, patch and parcel, on one thread. That was not timed. No format changed.
