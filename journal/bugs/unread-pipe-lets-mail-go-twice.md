# `recv` loses its turn after 5 min 25 s: a message goes to two readers, and a slow file is never saved

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** Several `recv` "at different members ... take turns, and each message goes to one of them. One whose pipe is not being read keeps the others waiting" (docs/cli.md). The turn "lasts while that answer stays open" (docs/api.md).

**Trigger.** Plain use, with no fault. Any `recv` that holds its turn for over 325 s: the printed `recv | less` left open, or `--out` of a large file to a slow disk.
- Seen, with a pipe unread at one member: `recv --out` at another saves the same message after 325 s. The first pipes it too, and both exit 0. 2 of 2 runs.
- Seen, with a disk that takes 6 minutes (as 2 GiB do at 6 MB/s): `recv --out` writes all, then exits 3 with "that turn has ended", and saves nothing. 2 of 2 runs. Both controls, of 2 minutes, pass.

**Cause.** `hold` in crates/api/src/inbox/turn.rs writes a line each second, and `Turn` in src/client.rs never reads them. A Unix socket takes only 278 such writes (measured). After 45 s more, `accept_local` in crates/node/src/http/listener.rs closes the connection as unread, which gives the turn back.

**Fix.** The answer has the turn's number and nothing more. The lines served only to notice a client that had vanished, and TCP keepalive now does that. A thread that drains them would have cured only `recv`, and would have given each turn back up to a second late.

**Cost.** A probe every 10 s on each idle TCP connection. A program that waited for the empty lines gets none.

**Tests.** `unread_pipe_lets_mail_go_twice.py`, `slow_recv_never_saves.py`. Each takes about 6 minutes.
