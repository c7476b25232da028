# Finding a recipient away

Mail was sealed for a mailbox only once four asks had gone unanswered: 8 to 15 s, for which the sender had to stay on. The timeouts are long because an office that has not answered may be behind a satellite.

Only the last option was built.

| option | why not, or why |
| --- | --- |
| Seal after the first timeout | Still over a second, and a slow recipient gets its mail twice over a metered link. Two jammers could cause it at will. |
| A goodbye to recent peers at shutdown | Most senders are not recent, or are off themselves. |
| A note in the roster | Two updates a day for each office, to every node. |
| A goodbye to the mailbox, which senders ask | It needs a session with the mailbox first, and a flush of the links before the process ends. |
| **Ask the relays** | Chosen. A relay knows at once when a link closes, also after a crash. Seven of 13 must say so, which six jammers can neither fake nor prevent. |

Asking 13 at once would cost an office that is on about 1 KB at each first contact. So two are asked first, for one more round trip to the relays when it is away. An office without a mailbox is never asked after.

| in the simulator, with a round trip of about 100 ms | until `held` |
| --- | --- |
| before | 9.4 s |
| the recipient has been off for an hour, without jammers and with six | 0.23 s |
| it was heard a second ago, so a receipt and an ask must first time out | 0.65 s |

A recipient that loses power closes no link, and is found as before.

The old delay had hidden a race. A sender inquires after held mail when it first finds the recipient away, and its receipts had always come by then. It now waits 3 s for them.

A proof of absence is used only if offers and the route name the same store. Otherwise the contact's store flaps between
the two, and each flap marks mail `redelivered` (wide seeds 51291, 51739, 51980).
