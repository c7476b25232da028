# The guide and the advice were wrong about bringing one key back twice

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** A third key brought back, by name, a key that the second had brought back and revoked, though the guide said that it could not. If
it first ran without the name, the name did nothing, and the command advised it again.

**Cause.** The guard holds only once the key in force has written the entry, and neither text said so.

**Fix.** The texts only. The guide says which key is meant, and the command says that a later roster is needed. A revocation is still undone only by
name.

**Test.** None.

**Tried, and wrong guesses.** Guarding a first run too would let a thief void each key twice, so that no office could be brought back.
