# A mailbox lists the keys that its parcels need

## The problem

An office erased a retired [sealing key](sealing-keys.md) only when its mailbox said that it held nothing. One report with no room therefore kept every later key for up to a year,
and a seizure opened all mail of that time. `mail_without_room_keeps_no_later_key_from_being_erased` was expected to fail.

## The decision

A parcel already names its key in the clear. The mailbox stores that hash beside the label, and lists those of its parcels in an optional field. The office erases each retired key that is not listed.

| case | what happens |
| --- | --- |
| No list, from a mailbox of 0.7, or for a parcel that 0.7 stored | Every key stays until the mailbox is empty, as before. |
| A false list | The parcel is dropped with a warning, and its sender seals it again. A mailbox could drop it anyway. It cannot have the present key erased, or any kept past a year. |
| A list that a jammer has held back | It counts only as of the question that it echoes. The word "empty" was dated by its arrival, and now goes the same way. |

| set aside | why |
| --- | --- |
| Naming only the oldest key that is needed | The stuck report's key is the oldest, so all later ones would stay. |
| Reading the hashes from the parcels when asked | A read of every held body for each answer |
| Storing the hash for any addressee | A sender could invent a key for each parcel. For an office that it serves, a mailbox takes only the key in the profile. |

**Cost.** 8 bytes in each held row, and 9 for each key in an answer.

## The key that lasted ten days

A recipient with [shifts of one minute](bugs/new-sealing-key-restarts-a-deposit.md) and no mail never renewed its key. The simulator's control frames showed the same three in every shift:

```text
recipient  asks
mailbox    challenges, and asks. A challenge has no word on parcels.
recipient  answers, and asks nothing
```

The challenge counted as the answer, so the mailbox never spoke in an open session. The next question was due after 60 s, the length of the shift. The pauses between questions now double from one second.
That costs six more questions for each key that must wait, and works with a mailbox of 0.7. Asking again after every challenge would have cost each office a round trip at each start.

The same delay kept the test above failing once the list was built, since its shifts are a minute too.

## Tests

The simulator's `sealing_keys`.

An independent tester (a model) added `stuck_report_keeps_only_its_own_key`, on real processes: a recipient with members, a mailbox with members, and a mailbox of 0.7 that is then upgraded.
The report always arrived. Later keys went in the first two cases, and stayed in the third.

Two tries to show an erased key by putting an old copy of the mailbox back failed: the recipient neither showed that copy's note nor warned of it. So the script reads the length of the keys' row.
An office cannot tell whether a parcel that it cannot open has come before, so its warning now says "if it has yet to arrive".
