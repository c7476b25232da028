# Push, later and the drop folder

**The problem.** An independent tester (a model) tried the product as an integrator. Each of a webhook, an import and an exchange of files needed a program of its own. A worker whose database was down
reached 271 `attempts` in a second, since a release had no delay.

The options that lost were weighed on paper, and not built.

## Later

| option | cost | verdict |
| --- | --- | --- |
| A `not_before` on each message | A change of the stored row, a migration, and a second kind of timer in the index | No. |
| Shorten the worker's lease to the delay | None, but its end is a lapse: the message then goes alone and raises `lease_lapsed`, and a late `extend` would lengthen it | No. |
| Pass the lease to a claim that nobody has, `Lease::DELAY` | One constant, and no stored type changes | Chosen. |

An extension never shortens a lease, so one that is repeated or late does no harm. A lease that has lapsed is not revived, even if nobody has taken its mail: a claim's leases end together, so the answer is about all of them.

## Push

`recv` reads under the office's one turn. A command can hang, and would then stop every other reader of every channel, the drop folder too. It would also need a table of pauses for each sender.
Claims have both already, once a release has a delay. So `--exec` and the drop folder are workers (`src/mail/worker.rs`). The price is that the message of a killed one waits out its lease of 10 s, and two commits for each message.

The body is a file with no name, and not a pipe. If `recv` is killed while it feeds a pipe, the command sees an ordinary end of input, and `curl` posts half a form.

Standard error is a pipe, which a child of the command may inherit, as `sendmail`'s does. So `recv` waits for the command, and only a second more for the pipe.

The office takes a Basic password and never asks for one. A challenge would have a browser keep the token and add it to requests that other sites make.

## The drop folder

**Is it still being written?**

| option | what it misses |
| --- | --- |
| Unchanged for some seconds | A copy over a network that stalls for longer. |
| inotify's `CLOSE_WRITE` | All that happened while the process was down. |
| `/proc/*/fd` | Other users' processes, without `CAP_SYS_PTRACE`, which would let it read their memory. |
| A read lease (`F_SETLEASE`), which the kernel refuses while a writer has the file | A writer that closes between writes. Other users' files, without `CAP_LEASE`. |

It uses the first and the last. Where the kernel will not answer, as for root in a container, refusing every such file would make the folder useless, so at first it waited a minute and said so. That [sent half a file](bugs/apps-1-half-of-another-users-file.md), and another user's now waits for the capability.
No design can tell a finished file from one whose writer has died.

**Once, going out.** A key made from the name, time or content would swallow a second, equal file. So one rename moves the file to a folder whose random name is its key. The office forgets a key a day after the message is collected.
A job that was cut off before it noted its id, and is found later than that, fails with that doubt named.

**Once, coming in.** The first plan was to reuse `recv --out`. That stops and asks when a file that it may have saved has gone, which is the usual case beside an importer, and there is nobody to ask. It must ask because several readers may share
its drafts. A drop folder has one process, under a lock, so a mark with no draft proves that the file was handed over.

**Links.** The process runs as the office's user, and others write in `out`. A link there, to the office's token or to its whole folder, would have it send the keys. It follows none.
