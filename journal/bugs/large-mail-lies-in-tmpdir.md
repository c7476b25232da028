# `recv --exec` put large mail in `TMPDIR` in the clear

**Found by.** An independent tester (a model), by reading the documents.

**How it showed.** A message of over 8 MiB lay in a file with no name, whose blocks outlast it.

**Cause.** The command needed a file, since a pipe ends early when `recv` is killed, and half a message would pass for all.

**Fix.** The file is encrypted under a key that only memory holds, and is piped. A guard process holds the pipe open until all has gone in, and kills the command if `recv` ends first. We set aside a file in memory, which would take 2 GiB, and a socket that the command itself holds open, which would hang it for ever after a kill.

**Test.** `large_mail_lies_in_tmpdir`.

**Cost.** A command cannot seek in a message of over 8 MiB.
