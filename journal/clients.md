# Clients for Python and JavaScript

[The guide](../docs/clients.md) has what they do. Each integrator had to write retries, failover, claims and leases from the API's page, which has a dozen rules for workers alone.

## Decisions

Only the chosen options were built, so the others have no numbers.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| HTTP library | urllib3 and undici. Both let a caller act on a connection before its first request. | httpx and `fetch` hide the connection, and [the port's proof](the-port-and-the-socket.md) is bound to it. |
| A plain port | Every connection asks for the proof, with no option. | Trusting loopback would make the clients the easiest way to lose a token. |
| Python's `send` | It blocks, and `submit` gives a future. | A `send` that returns a future loses mail silently when nobody looks at it. |
| Idempotency keys | One on each part | One for the batch is cheaper, but a caller could not repeat one message, or choose its key. |
| A refused batch | It is halved until the refusal has one owner. | Failing all lets one bad name fail other threads' mail. The error names the part only in its text. |
| Order | One request under way for each recipient, channel and priority, and four in all | One in all lets a large file hold up every note. |
| After `unavailable` or a full outbox | Mail that waits behind fails too. | It would overtake the caller's repeat. |
| A claim's size | From 1, sized to take a second | A fixed 100 is slow for quick handlers, and keeps mail from other workers of slow ones. |
| Replies | One channel beside the request's. One long poll of each client lists it, and takes its own by a random tag. | A channel for each request needs a token for all channels, and abandoned ones fill the recipient's tables. A channel that the request names lets a peer make the server write anywhere. |

## Rates

`bench/clients/time_clients.py --notes 10000`, on a machine with a load of 130, so only the ratios mean anything. The bare side uses the same library, with batches and claims of 1,000.

| over the bare API | send 200 B | consume 200 B | send 4 KB | consume 4 KB |
| --- | --- | --- | --- | --- |
| Python, two runs | 1.08; 0.89 | 0.57; 0.64 | 1.19; 0.71 | 0.94; 0.88 |
| JavaScript | 0.75 | 0.69 | 0.85 | 1.15 |

A short run costs `consume` most, since its first six claims are small. A file of 200 MiB took 25 MB of memory in Python, and 131 in JavaScript.

## What went wrong

- A pool of threads would not take work while it closed, so notes could wait behind a large file. Workers are now plain threads, and one that leaves mail waiting starts another.
- The benchmark passed an `AbortController` as the options, and hung. Spreading an object does not copy its getters.
- An independent tester (a model) found [a lost message and two faults of timeouts](bugs/clients-null-key-and-timeouts.md).
  These held in both languages, on real processes: TLS with and without `ca`, scoped and revoked tokens, a paused member, uploads and downloads that break several times, a full outbox, a revoked sender, damaged mail,
  the cleaning of abandoned replies, a request that times out, and four requesters of both languages on one channel.
- The check tried a wrong token at all members, which gives `unavailable` if one does not serve just then. It now tries the office of one machine.
