# The edges guessed

Seven ways to lose, misdirect or repeat mail lay where a program or a person hands bytes over. In each, the code took a doubtful input for the likely one. An independent tester (a model) found them, and tried the first three fixes.

| case | options | chosen |
| --- | --- | --- |
| A closed standard stream | Rust's runtime opens `/dev/null` in its place. 0.7 noted that, and asked in two places. `recv --exec cat` and `send /dev/stdin` were two more, and any child can be another. | Open `/` in its place, so that every read and write fails, in children too. The note and both questions are deleted. |
| A batch with no line break before a boundary | 0.7 refused a boundary after a bare line feed. With nothing, a CR, a space or a byte order mark before it, 4 batches of 4 were accepted, and one part's text went to another's recipient. | Refuse `--BOUNDARY` before white space anywhere in a part. RFC 7578 forbids it there, and random boundaries never occur. One flag of the parser goes. |
| A saved file is moved while the next `recv` fetches it | The question was asked once, before the fetch. | Ask again where the name is given. |
| A send and a bulletin under one key | Each looked for the other's key before its commit, which is a race. To have the commit judge both [touches every keyed send](one-key-one-request.md). | Bulletins have keys of their own. Both looks are deleted, and a new key takes two reads fewer. |
| A `.part` that is too long | The recipe took 416 for "whole". | Compare the length with `bytes`. That also drops the test of the status. |
| An empty DHIS2 report | It was tried again for ever. | Reject it. |
| The webhook's address in `ps` | curl's `--variable` needs 8.3, and Debian 12 has 7.88. | `-K`, from a here-document. The unit reads the address from a private file, since `systemctl show` prints `Environment=` to anyone. |

## What it costs

- A key that a program uses for a send and then for a bulletin sends both, as up to 0.6. In 0.7 the second got 409, unless they overlapped. Nothing is repeated or lost by that: each repeat gets its own id.
- A hand-picked boundary that also stands in a part's text, before white space, now gets 400.
- A read of the plugged input says "Is a directory", so `send` names the closed stream itself. `O_PATH` would give the plainer "Bad file descriptor". It was not tried, since `poll` calls such a descriptor invalid, and the runtime then opens `/dev/null` again.

## Tests that changed

`send_and_bulletin_share_a_key` and `under_a_used_key_any_request_is_its_repeat_or_is_refused` asked for 409 between the two kinds. They now ask that both go once, and that each repeat gets its first id. Two of the parser's harmless bodies held a boundary in mid-line, and now miss it by one character.

## What an independent tester (a model) found

25 commands, an office and a relay ran with each stream closed, and with all three.

- **A wrong guess: that every write then fails.** The plug gives `EBADF`, which Rust's `stdout()` reports as success. So `audit export` said "Exported 22 ledgers" and exited 0. It now writes as `recv` does. Commands that only report still exit 0, as in 0.7: a `send` that failed for its id alone would be repeated. By the same rule, a command under `--exec` that prints through Rust's `stdout()` would not notice. That was not run.
- `roster export /dev/stdout` waited for ever on a pipe, as it first reads what it would overwrite. It now refuses all but a plain file.
- Batches from `curl -F`, chunked, throttled and nested, and from Python's `email` with CR LF, arrived whole. Those with bare line feeds got 400. So did an inner boundary that was picked to begin with the outer one, or to be it with two hyphens before.
- The download recipe worked under dash and bash for empty, compressed, half-fetched and whole messages.
- `GET /v1/messages?key=` still spans both kinds of key: it gives the send if there is one, and else the bulletin. So it cannot say whether a send went under a key that a bulletin also has. Repeating the send can.
