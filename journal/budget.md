# A monthly budget of bytes

**Decision.** The node counts bytes and tells the protocol one thing: the budget is spent, or not. While it is, neither
end of a conversation launches anything but urgent mail, and what was under way is dropped. Every control frame of the
office says so.

## The problem

Links are billed by volume, and an office could see its month's bytes but not limit them. One large file could leave no
allowance for an urgent note. Most of a field office's bytes can be incoming, so a limit on its own sending is not enough.

## Telling the senders

| option | why not, or why |
| --- | --- |
| Give no credit | A first window needs none, so small mail would keep coming. The sender could give no true reason either. |
| The ack's `full_from`, which a full disk uses | The sender would say `recipient_full`, and poll every 10 s. |
| A field of the ack | This was the first plan. A repeated ask carries no ack, so the news that the month has turned would be lost with the first frame. |
| A field of the office's card in the roster | Each change would go to 3,600 nodes, and show relays whose budget is spent. |
| **A field of every control frame** | Challenges, probes and repeated asks all carry it. It costs nothing while the budget lasts. |

A sender keeps the recipient's last word across the recipient's restart. Otherwise each restart would draw a first window from
every sender. The price is one round trip if the word is stale.

## Polls would have spent the reserve

A sender with undelivered mail asks after it every 10 s. In the simulator (`budget::held_mail_costs_…`: 72 relays, 6 jammers, six
hours, a message every five minutes, both directions with TCP/IP headers):

| | bytes on the metered link |
| --- | --- |
| no mail | 1,432,368 |
| its own mail held, and polled for like any other | 2,827,284 |
| **its own mail held, and polled for every 10 minutes** | 1,457,968 |
| **the sender's mail held, and the same** | 1,486,913 |

The second row is 170 MB a month for each peer. With rare polls the senders would resume up to 10 minutes late, so the office calls
those that it told.

## What is under way

Letting transfers finish wastes nothing. But each sender that has yet to hear would then get a whole message through, of up to 8 MiB and its
shares. So they are dropped, which exposes nothing and wastes at most what one transfer had sent. On loopback, with 16 MiB queued and a
threshold of 10 MiB, the count stood at 12.6 to 12.8 MiB in five runs, of which about 2 MiB was the test's urgent mail.

## The reserve

The first guess was a tenth of the budget. But links cost bytes with no mail at all: three idle offices with 240 links each carried
24.0 KB in 15 minutes (`up --relays 240`, from the third minute), which is 68 MiB a month. A restart adds 0.73 MiB, and each relay that is replaced
a handshake. On a budget of 1 GiB that was spent in a week, upkeep would take most of the tenth. So the default adds 200 MiB.

A reserve that shrinks as the month goes on would waste less. It was not built: its threshold rises faster than upkeep spends, so the
hold would open every few seconds, and each opening would send a part of a transfer and drop it.

Urgent mail is never stopped, even past the whole budget. A bill is the smaller harm.

## Not built

A billing month that begins on another day than the first, separate budgets for each direction, and one count for all the members of an office.

## Wrong guesses in the tests

- A cancelled message was expected to fail at once. Behind held mail of an ended incarnation it stays `overdue`, since the recipient skips positions only in order.
- The end-to-end test first bounded the month's bytes by a figure that the whole backlog would also have met.
- It also needed libfaketime, which `cargo test` must not. The month's turn on a running office is tested with the page, which already uses it.
