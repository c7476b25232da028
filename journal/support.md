# Support from headquarters

## The problem

A trial roll-out of 0.7 sent urgent mail between two field offices, with the recipient off. After 14 minutes the page at
headquarters called both "Well". `status ID` there had no record, `delivery_seconds` covered only headquarters' own sends,
and with 12 relays stopped `fleet --relays` said "72 relays, 0 suspect".

## How a question travels

It must be as secret as mail, show nothing of any mail, and reach an office that is in trouble.

| option | why not, or why |
| --- | --- |
| Mail in a reserved channel | Not built. An office of 0.7 would deliver it to a reader. It needs the disk at both ends, and every list, quota and audit would have to hide it. |
| A sealed note on two lanes, as a health report is | The first design, on paper. It costs 0.3 KB and needs no plan. But an answer has message ids and whom they wait for, and one relay would hold all of it under a cipher. Mail rests on no cipher. |
| **A note for each share of a checked plan** | Chosen. It is the planner, the check and `split` that mail uses, with no session or store. |

On 120 relays, one `status` or `doctor` cost the office that was asked 20.7 KB sent and 17.5 KB received, and took 0.02 s on
loopback. Behind a line of 128 kbit/s, `doctor` took 2.3 s. Both are in `tests/bugs/support`, as are a full disk and a
silent operator.

All `n` shares leave at once. The first wave alone would be fewer bytes, but then somebody has to ask for the reserve, and
that is a session. The second try comes after 8 s. Three seconds was the first thought, and would have asked a thin line
twice just as it answered.

**What that gives up.** An office with no safe plan or no quorum cannot answer, and that is when `doctor` would help most.
A fallback to a sealed note would let whoever can jam relays choose the weaker secrecy. So the observer says what that office
last reported, which needs no plan.

**Offices of 0.7** skip an unknown kind, and count its bytes toward a flood. The least that they mute for is 32 KiB, which is two
questions. So the observer asks only an office whose report shows 0.8. That also makes the refusal immediate. One that has
never reported cannot be asked.

**Members.** Relays bring an office's frames to the one member that holds its conversation. So that member answers, and
at the observer the member that has the request passes each try to it. The tries are timed where the request came in, so
the second goes to whoever has taken over.

**Settings** from headquarters can be one more question, with the signed bytes in it. An office declines a question that
it does not know, and the observer can tell that from silence. Reaching offices that were off is not here: it needs the
report to say which settings an office runs.

## What an answer may hold

Cutting names out of finished text was rejected, since the next error message that quotes one would leak. Instead the
status is taken apart field by field, in a pattern that stops compiling when a field is added. A warning keeps its text only if
its kind is listed. `doctor` is then run on that status, and is given counts of tokens and channels in place of their names.

Reading the local `doctor` for this found four things that the remote one must not do:

- It runs `systemd-creds`.
- It reads the key, which may ask for a passphrase on the office's terminal.
- It shakes hands with up to 144 relays. An office that answers has a safe plan anyway.
- It says where the key's secret is kept.

A rejection's text shows as its message's `reason`, so that is cleared from the row before the view is made.

A wrong guess: the test expected a refusal for a full outbox to name the token, and it does not. That text is withheld anyway.

## The fleet's wait

| option | why not, or why |
| --- | --- |
| Each office's p50 and p99 | They do not merge. |
| The 16 buckets of `delivery_seconds` | Bounds of 1, 2.5 and 5 s cannot show a p99 that has doubled. |
| Counts since the last report | A lost report loses them, and the quick reports after a change need care not to count twice. |
| Counts since the start, with the observer subtracting | It must keep an hour of reports for each office, and tell restarts and members apart. |
| **The last hour's counts, in 240 fixed buckets** | Chosen. A report replaces the last one, as all its other figures do. |

Eight buckets for each doubling bound the error at a sixteenth. Only those that are not empty travel.

| a report, on both lanes (`sent_bytes_total{purpose="control"}`) | before | after |
| --- | --- | --- |
| An idle office, at 0, 4, 20 and 84 s after an observer is named | 320 B each | 320 B each |
| After 300 deliveries, with mail held up for one recipient | not measured, and of fixed size | 448 B |

At one report in 15 minutes that is 2.8 and 4.0 bit/s, of an idle budget of 1,000. A first measurement showed 320 against
640 B, by the sum over a window of 15 s. Listing each report with its time showed the same four in both.

A change in what is held up sends one report, at most every 30 s for each observer. It does not restart the quick series,
since 3,000 offices would then each send four whenever headquarters was slow.

A message's path gains one relaxed atomic addition, at its receipt. That was not timed.

## Which relays are down

Offices could list their dead relays in their reports. But that is up to 15 minutes old, or else one operator's failure
sends 3,000 reports. The observer's own links are current and free, so it goes by those, and says null for a relay that it has not
tried. It cannot see a relay that is down only for one region. `status --at` shows that for one office, by operator.

## 3,000 offices

`crates/office/tests/api/fleet.rs` puts 3,000 reports into an observer's store, each with 100 deliveries,
and a tenth with eight recipients held up. That is 1.5 MB. In a dev build, on a machine with a load of over 100:

| path | bytes | time |
| --- | --- | --- |
| `/v1/fleet` | 1.3 MB | 56, 53 and 16 ms |
| `/metrics` | 2.4 MB | 95 and 35 ms |

That is a plain observer whose reports are not changing. Members fetch each other's reports for each view, and a view saves
them if one has changed, as in 0.7. Neither was timed at this size.

The day is one sample each five minutes in a small document. It is dated only by the relays' time, since one wrong clock
would otherwise drop it all.

## Not checked

Every query of the dashboard runs against a real Prometheus that scrapes three members. Grafana itself was not to be had,
so the file has never been imported.

## What an independent tester (a model) tried

It found nothing wrong.

- It read the text of each kind of warning that is passed on, and the remote `doctor`'s checks, for names that users choose.
- Ten questions at once, through three members to two offices, each got their own answer.
- With the answering member paused and then killed, questions to and from its office were answered by the second try, in 8.5 s.
- An office that had just ceased to be an observer got no answer, also when it had not yet heard.
- A mock gave the commands real answers with each text in turn replaced by terminal codes, and each number by the largest.
  None panicked. Codes got through only in an id and in enumerations, which the observer's office replaces or refuses first.
  No hostile office sent them over the wire, and the page and the metrics were only read.
- Five messages that waited 50 s at a mailbox counted once, at their sender, and not again after it was killed.
