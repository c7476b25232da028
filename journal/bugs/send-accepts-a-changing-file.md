# `send` accepted a mixture of a file that changed while it was read

**Found by.** An independent tester (a model), on real processes.

**How it showed.** With a writer that used a memory map, or with `send < FILE`, 32 MiB arrived that mixed up to 27 versions.

**Cause.** Only size and time were compared, and only for a named file of over 8 MiB.

**Fix.** `SteadyFile` reads every regular file twice, and withholds the last bytes unless both readings agree. `send` and the drop folder share it. The extra reading comes first: at the end, it could pause a request for longer than the office waits.

**Test.** `send_accepts_a_changing_file`, and `a_file_is_read_from_its_position_and_only_while_its_bytes_stay`.

**Cost.** One more reading and two hashes of each file. A writer that repeats itself in step with both readings, and leaves the time alone, could still pass.
