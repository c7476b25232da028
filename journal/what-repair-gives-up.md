# What a repair gives up

**Decision.** `repair --lose-mail` goes on past lost records, a lost index and a lost log. The store then counts as restored, since the protocol already bears that.

## The problem

Each of those made it refuse, and advise to start empty. One page so cost all mail.

| option for `records` | verdict |
| --- | --- |
| Keep the table twice | Not built: one more page in each delivery's commit, and damage beyond the parity can take both. |
| Drop the inbox of each channel whose cursor is lost, and have it sent again | Not built: that loses sound mail whose sender has no spare. |
| **Make stand-ins from the mail** | Built |

| lost | what stands in |
| --- | --- |
| A cursor | One past the channel's last whole message in the inbox |
| A start that accepted mail | One in that mail's order, which may have crashed |
| A contact | One that has been offered all mail |
| An upload, a lease or a watermark | Nothing |
| Received mail and its index | Every position that the inbox lacks is reported lost. Mail that was collected, and whose sender had not yet heard, is reported with it. |
| The last commits | The later of the database alone and with what is left of its log. The totals in `commits` say how many messages are gone. |

**A wrong guess.** The first cursor claimed to know nothing below its end. The six messages in the inbox then read `unconfirmed` after they were collected. The second knew from its first message on, and so [called collected mail lost](bugs/lost-records-report-collected-mail-lost.md). It now knows from its last gap on.

## What is left

A lone member that loses records beyond its parity is still refused, since its place in the group's log is among them. Turning it into a plain office there was not tried.
