# A run in the background woke the nodes that its scripts had paused

**Found by.** Two independent testers (models). `restore_with_old_roster` twice failed its set-up: "its deadline did not pass".

**Cause.** All scripts shared the runner's process group. When the shell that has put a run in the background ends, that group is orphaned. If a node is paused just then, the kernel sends the whole group SIGHUP and SIGCONT.
Under `nohup` the run lives on, the recipient wakes, and the message is delivered before its deadline. The program is not at fault.

**Evidence.** `nohup tests/bugs/run restore_with_old_roster & sleep 3.5`, in a shell that then ends, gave the same failure at the first try. The nodes' logs of the two first failures were gone, so that they had this cause is an inference.

**Fix.** Each script has a process group and a login session of its own (`setsid`). The script also says what state it found.

**Test.** That command, by hand.

**Wrong guess.** Again, that a pause sets in late on a busy machine. None of 885 messages got past one.
