# The documents disagreed in 25 places

**Found by.** An independent reader (a model), who listed the promises of 0.4.0 and numbered these D1 to D25.

**Cause.** A limit was written on the page of the part that has it, and the promise stayed absolute on another.

**Fix.** A second reader (a model) searched the documents for each afterwards.

| end | places |
| --- | --- |
| The product now keeps the stronger promise | A power cut loses nothing unnoticed (D2). Spares stay until collection, and lost mail is reported (D3, D4). An old founder does not serve alone (D12). `up` avoids the kernel's ports (D25). |
| It does in part | Time switched off counts toward a deadline, [but for one case](mailboxes-4-deadline-ignores-time-off.md) (D7). |
| The documents were made to agree | D5, D8 to D11, D14 to D16, D18, D21 to D24. |
| They agree by admitting an open bug | `failed` mail after both offices are rolled back (D1). A mailbox's replay (D6). An unread damaged copy (D13). Shares that stay for a day (D17). `memory_mb` (D19). A stolen office's flood (D20). |

**Test.** None for the words. Each fix to the product has its own page.

**What we got wrong.** We called all 25 settled after one pass. The second reader found five that were still stated two ways.
