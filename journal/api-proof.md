# The command knows that it speaks to the office

While an office is down, any local user can bind its port. `send` then handed that user the token and the message.
`another_program_on_the_offices_port_gets_neither_token_nor_mail` showed it on `8fc8050`.

| option | verdict |
| --- | --- |
| A Unix socket in the folder | The kernel's own check, but a socket in the folder breaks tools that copy it, needs a free inode on a full disk, and has a path limit of 108 bytes. It does nothing for the page. |
| Check that the folder is locked, or look the listener's user up in `/proc/net/tcp` | The first races with a start or a stop. The second is Linux only, scans every socket, and passes a hostile program of the same user. |
| TLS with the office's key | Right for a network, but a command may run where the identity is locked behind a passphrase, and a browser would not trust it. |
| A challenge in a request of its own | The next request may go out on a new connection, to whoever has the port by then. |
| **A challenge on each connection, bound to its two addresses** | Chosen. It costs one round trip on loopback. |

The first sketch bound only the office's address. That fails: a squatter accepts the client, closes its listener, lets
the real office start on the port, and passes the challenge on. No two live connections have the same four addresses, so
binding both ends stops any go-between. The test has one that forwards to the real office.

The key is the token's SHA-256, which is all that an office keeps of a scoped token, and the MAC is HMAC because a
browser has that and not BLAKE3. The proof lets a stranger test guesses at the token offline. Generated tokens have 256
bits; one that a person typed into the file is as weak as they made it.

`ureq` keeps its TCP transport private, and the proof needs the socket's addresses, so the command has 30 lines of
transport of its own.

What remains: a program that sends its token with no challenge is as exposed as before, and a browser that opens a link
while a squatter has the port runs the squatter's page.

## A wrong guess about revocation

The first fix for "a revoked office accepts mail" looked the office's key up in its roster, and its test passed, because
the test handed the revocation to that office. On real processes nothing changed: relays cut a revoked office off before
the update reaches it, so its roster never shows it. All it has is the relays' refusal, which any jammer can send too.
It now believes more refusals than there can be jammers, and the test revokes through another office.
