# A core dump had an office's locked key and its mail

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office that was run by hand got SIGQUIT, and left a file `core` with both.

**Cause.** Only the package's units forbade dumps.

**Fix.** Every command makes itself undumpable before it reads anything.

**Test.** `core_dump_has_the_locked_key`.

**Cost.** Only root can attach a debugger or a profiler.
