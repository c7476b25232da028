# Recipients as the audit's witnesses

## The problem

A sender whose rollback [no relay remembers](unwitnessed.md) has the disk of an innocent office. Its export said that it had every ledger, and passed. Only those who had its lost mail know better.

## The design

A cursor keeps the number and time of its last message that came in shares. An export names that message for each start of each sender, and the last that the office itself has keyed for each start and recipient.
`audit check` fails a sender that has keyed less than a recipient has received. As after a restore, it then passes from the next day on.

A cursor is written with each delivery anyway, so this adds no write, and about 14 bytes to a stored cursor. Kept inline in memory too, it took a quiet conversation to 6,012 bytes, past its limit of 6,000, so it is boxed, and only in the store. Forgetting already keeps the last cursor of each of a sender's last 65 starts.

## Options

| option | outcome |
| --- | --- |
| Fail the audit after every unwitnessed start | Not built. Every office that was off for a long weekend would fail. |
| Recipients name only the starts that they had mail from, as first planned | Not built. A snapshot of a running office knows the start, and lacks its end. |
| Recipients list every message | Not built. It is exact, but a recipient would need a history as large as its senders'. |
| The last message of each start | Kept. |

## Details that mattered

- Mail from a mailbox has no ledger of its own, so it is not counted. Its parcels are, on both legs.
- Exports are made at different times. Mail counts only if it came before the sender's export, and is not of the start that made the export: two offices' times differ, and a busy sender would fail by that.
- Only an export with a good signature by a present key counts as a witness. An office that lies can fail another's audit, and the error names it.

## What is left

- An export that was checked by itself still passed, since the disk and the relays are those of an innocent history. It [now fails](unwitnessed.md#the-audit) after all, unless the auditor waives the doubt.
- A lost ledger goes unseen if its message never arrived, if the recipient went back too, or if the sender has a ledger for a later message of that start and recipient, or has keyed the same one again.

## Test

`tests/bugs/audits/recipient_shows_lost_ledgers.py`. It also requires that the sender's export passes alone, so the verdict is known to come from the comparison.
