# Eight jobs, done from the guides

An independent tester (a model) did each job on networks of 3 offices and 48 relays, on a busy shared machine. The commands were the guides' own, most of them read straight from the pages, with names and
addresses changed. The tester also read the code, to look for cracks. Every kill was SIGKILL. Each job ran once, by hand.

Jobs 1 to 5 ran three times: to a plain office, to one of three members, and through a mailbox, with the two ends never on together until the forms and files had arrived. In each, the sender and the recipient
were killed, and the mailbox too.

| job | what was done | did it hold? |
| --- | --- | --- |
| 1. Push | 21 forms, sent with Basic authentication, to a webhook that was down at first. `recv` was killed in mid-request. The DHIS2 and e-mail recipes too, all against mocks. | Yes. All came in order, with the one repeat that the guide foretells. Rejections reached the sender with their reasons. |
| 2. Later | Claim, extend, release with a delay, collect and reject, with a kill during a delay. | Yes. The delay outlasted a member, and ended with a plain office, which only api.md said. |
| 3. Own fields | A field and an author, across the kills. | Yes. |
| 4. Drop folder | 32 files of 0 to 9 MB, with both folders killed too. Also from a member, and with the unit's users, group and capability. | With `CAP_LEASE`, yes: each file once and whole. Without it, **no**: [half of another user's file went](bugs/apps-1-half-of-another-users-file.md). Fixed. |
| 5. Groups and people | A bulletin, a letter and its answer under personal tokens, and `doctor` on a mistyped channel. | Yes. But [`--send-channel` alone read everything](bugs/apps-2-send-channel-reads-all.md). Fixed. |
| 6. Jammers | Six kinds at once, with the observer killed after 37 s. | Yes. All six were named after 70 s, and no other. Five were banned, and the sixth was refused for the limit. |
| 7. Alerts | A real Prometheus with the guide's job and trial, and a kill before and after. | Yes, in 27 s. No rule read `fleet_suspect_relays`. One does now, and it fired in job 6. |
| 8. Churn | A relay and the service were killed, and two hosts then booted with one token. | Yes. One had the slot after 135 s, with `--dead-after 2m`. The other was told that none is free. |

The first run through a mailbox broke off at its last restart, when other work had used up the machine's threads. The second ran to its end.

## Cracks

| tried | result |
| --- | --- |
| A full disk under both folders, and kills while it was full | Each file came once and whole when there was room. A refused one waited for room for its reason. |
| 21 hostile file names, a link, a pipe and a linked folder | None left its folder or overwrote another. One name that is too long as UTF-8, the link and the pipe went to `failed`. |
| A file that the recipient's program rejects | It lies in `sent`, though the guide had refused files in `failed`. The guide is mended. |
| Two `--exec` workers across a restart | The second did the first's message and three later ones while the first was still at work. The guide told of the repeat, and now tells of the order. |
| A bulletin's key again, for a wider, a narrower and another group | Refused each time, and nobody got it twice. |
| A ban and a join token | The banned relay's slot came back under its name, with a new key and no ban. The guide now says to revoke the token. |
| The guide's token with `--slots 50` | Beside its 10 relays in 50 slots, one host's boot file would be good for 40 jammers. That is reasoned, and was not run. It now says 10, and why. |
| About 25 bad options and queries | Each had a clear error. A command that is empty or not found collects nothing. |

## Left as it is

A failure just before a crash can raise no alert, since the counter starts again at 0. In job 6 one came as Prometheus started, and the office was killed 36 s later. No alert showed before the kill or 70 s after it.
The log had its line.

## Not tried

systemd and the package themselves, a real KoBo, DHIS2 or mail server, and a browser, so neither Forward. Search found words inside Chinese and Thai text through the page's API.
Nor were a bad link or a lying office set against job 6.
