# The package holds an office's port, and the commands use a socket

## The problem

While an office was down, any local user could listen on its port, and got the token and mail of every program that followed the guide
([the bug](bugs/known-28-port-taken-while-down.md)). Only the commands asked for a proof.

## `api.sock`

Only one who can write in the folder can take its place, so the commands lost their proof, their TLS client and its verifier that trusted any certificate: 140 lines for 55.

- A socket's address has 107 bytes. Both ends always go through `/proc/self/fd`, so there is one way and no fallback.
- Its mode is 0666, whatever the umask. Every request needs a token, as on the port, so the folder decides. The mode is set through a descriptor that follows no link, since root may run an office in another's folder.
- The port drops a client that stops reading, by `TCP_USER_TIMEOUT`. A Unix socket has no such option, and a stalled `splitmesh backup` would have held the one backup for ever. It has a write timeout.
- `splitmesh page` prints a link with the token, and the proof had shown that the port was the office's. It now asks the office where it listens, since the settings may have changed.
- A killed office leaves the socket behind, and Python's `copytree` fails on it. `cp -a` and `tar` do not.

## The socket unit

| option | verdict |
| --- | --- |
| Plain socket activation | Any request, a scrape or an open page, would start an office that was stopped for a restore, perhaps on an empty `data`. Masking the service makes the socket fail, which frees the port. |
| A unit that binds with `SO_REUSEPORT` and never listens | Clients are refused at once, which is kinder. But it needs a program of our own, and two offices could share a port unnoticed. |
| **The socket triggers a service that does nothing, and the office inherits it by `Sockets=`** | Two short units. Requests wait while the office is down. |

The address is then in two places. A generator could read the settings, but runs before `/var` is mounted. Letting the unit win would ignore `api` in silence. So the office refuses a socket that
is not its `api`, and says what to type, and installing the package writes the line for each office that exists.

The office's restart of itself is an `exec`. `listenfd` clears its variables and marks the descriptor close-on-exec, so the restart undoes both.

**Not run under a real systemd,** which the test machine cannot boot. `systemd-analyze verify` accepts the units, and a script stands in for systemd. That a request starts only the idle
service rests on the manual of `Sockets=`.

## What no design can do

An office that is run by hand, with no service manager, leaves its port free when it is down. No process of ours then runs, and a client that is not ours writes its token to whoever accepts. Only the client
(the socket, the proof or TLS) or the system (the unit) can prevent that.
