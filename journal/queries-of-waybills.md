# A recipient asks before it blames a relay

**Decision.** A share that a waybill lists, and that never came, only raises a doubt. It counts towards a conviction once the recipient has sent a query, and the sender has answered that the relay gave a pong on the same link.

## The problem

[Three senders' dead links made honest relays suspects](bugs/cut-senders-blame-relay.md). The rule took 120 s to be longer than a sender needs to notice a dead link. With spare shares and one idle ping in 3 s, it needs 12 minutes.

## Options

Only the last was built. The figures are estimates.

| design | why not, or what it costs |
| --- | --- |
| Convict only after 12 minutes | Jammers are promised to be named in five. |
| Ping every link that a waybill lists | About 50 pings for each waybill, with no fault anywhere. That is some 8 KB for a lone 4 KB note. |
| List only links that were heard lately, or let TCP time out sooner | Each sender still lists a dead link once or twice. A region of a hundred senders behind one failed path would convict it. |
| The recipient tells senders which relays to ping in future | Headquarters samples each of 3,000 senders about once an hour, so no second sample would come in time. |
| **A query and its answer, for that very transfer** | Two small frames and one ping for each missing share, and only for a relay that has passed a trial. The query goes when the waybill comes: [at first it waited](bugs/short-links-hide-a-jammer.md). |

The pings also end the dead links within a minute or so. A sender answers only for waybills that it has sent, once each, so a stolen recipient can cause no flood of pings.
A query goes by the relay that brought the waybill. If that one drops it, one sample is lost.
