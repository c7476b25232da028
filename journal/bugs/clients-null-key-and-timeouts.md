# The clients took a null key for a key, and a slow line for silence

**Found by** an independent tester (a model), before any release.

| how it showed | cause | fix |
| --- | --- | --- |
| Two sends of the same bytes with `key=None`, or `key: null`, gave one id. **The second message was never sent.** | The default applied only to an absent key, so both went under the key `None` or `null`. Other labels may be null, so a wrapper would pass it on. | A null key gets a random one. |
| JavaScript could not send 12 MiB at 2 MiB/s with `silenceS` 2. By default, a full batch so needed 4.5 Mbit/s. | A body in memory was one write, and the timeout ran for the whole of it. Python's `sendall` does the same. | Both write it in pieces. Python's have 256 KiB, since each waits its turn at the interpreter. |
| Python's upload to a paused office's socket never ended. | A new connection to the socket had no timeout until its first answer. That also hid the bug above, since each repeat was on a new connection. | It has one from the start. |

**Test.** `no_key_is_not_a_key` and `only_silence_times_out`, in both halves of `tests/clients/check.py`.
