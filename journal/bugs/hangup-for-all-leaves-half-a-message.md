# A hang-up for every process leaves an importer with part of a message

**Found by.** An independent tester (a model).

**Promise.** [The guide](../../docs/applications.md): "If `recv` ends, its command is killed with all that it has started".

**How it shows.** All processes of a service get SIGHUP. An importer that ignores it lives on, and its input ends after at most 64 KiB of 9 MiB. The message stays in the inbox.

**Cause.** Since it has [a session of its own](../guard-in-its-own-session.md), the guard catches only SIGTERM. But a service manager signals a control group, whatever its sessions. So the guard dies with the feeder and its holder.

**Fix.** The guard and its feeder catch SIGHUP, SIGINT and SIGQUIT again. They do so only after starting their children, which therefore still [inherit `nohup`](guard-undoes-nohup.md).

**Test.** `applications/hangup_for_all_leaves_half_a_message.py`.
