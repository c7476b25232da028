# Promises that the shorter guides no longer state

An independent tester (a model) compared the promises of 0.6.0 with the guides at 608dd2bd. It compared only words. All of these still bind the program.

Since then the guides state these again, in substance: P56, P86, P87, P95, P98, P100, P102, P105, P118, P123, P138, P157, P169, P171, P176, P180, P183 and P184. A second pass put back P4, P14, P15, P31, P38, P39, P41, P55, P64, P65, P69, P70, P74, P83, P89, P90, P97, P103, P112, P116, P120, P126, P131 to P134, P141, P154, P158, P161 to P163, P172, P177, P181, P193 and P195 to P199, from their old words and without running them. The tables are as the tester wrote them.

## 1. Narrowed by the fault model's seven new rows

(One row left it: `port_taken_while_down` is a known issue now.)

| | old words, condensed | now |
| --- | --- | --- |
| P3 | The brief's five promises hold when any node is killed, paused, cut off or restarted, a sync or read fails, a page or body is damaged, or clocks are wrong. [promises] | New row: "An office of one machine is killed within 5 s of a write, and loses its `store.db-wal`. It does not start... One that had already arrived comes again, under a new id." A whole lost file was not named before, either way. |
| P149 | A member with an empty, old, damaged or differing database answers nothing from it, and copies the others'. [members, replication] | New row: "One of three members has lost rows while another is down, or all three have. The office stops... By choice". It fits P150, but takes a damaged page with one member down out of P3. |
| P39 | `sent_at` is never later than `received_at`, and has `sent_at_is_estimate` unless its arrival or the sender's relays bear it out. [api, CL] | New row: "Mail waits in a buffer while its recipient is paused with all its clocks. Its `received_at` is the start of the pause." "Never later than `received_at`" is nowhere. |
| P58 | With no anchor, mail moves with up to 4 of 12 operators out, given a safe plan and over half of all relays. [relays, README] | New row: "Over a third of the relays were replaced since the delegate last attested, and none remembers that... All mail waits as `no_quorum`... By choice". Also P59. Compare D18: 0.6 had a lost `voters` in the README, and not beyond the fault model. |
| P62 | "Published" means that a quorum of relays shows the change and the anchor holds it. [deploy] | New row, with no test: "An office missed a revocation, and its relays have lost it or are new... That office writes to the revoked key." Also P67. deployment.md still says without a caveat "Two minutes later it holds everywhere". |
| P61 | No split leaves a quorum on both sides, even if a side adds, replaces or removes relays. [relays, CL] | Two new rows, with no test: "One side of a split still runs 0.5", and "The delegate runs `first-voters` on one side of a split... Both sides have a quorum, and can write to revoked keys." |

## 2. Weaker, or with a new exception

| | old words, condensed | now |
| --- | --- | --- |
| P27 | `delivered` means on the recipient's disk, `collected` that its program took it, and `rejected` that it was refused, with the recipient's words. [api] | CHANGELOG: "While either office's [budget] is spent, only rejections of urgent mail are told. Other rejected mail reads `delivered` until then." protocol.md: "A sender that goes back to a backup later hears of the rejection with no text." api.md has neither exception. |
| P33 | No deadline (7 days by default) passes early, whatever clocks, pauses and jammers do. [promises, api] | api.md and promises.md keep "never early, whatever clocks". README: "A hardware clock that jumps ahead during a sleep can fail mail early". |
| P56 | After a start or a time cut off, an office sends no share until 7 relays confirm its rules, and accepts mail meanwhile. [promises, relays] | "A bulletin to a site or a group gets 503 `busy` until relays confirm the office's roster". api.md's Errors still says "accepts mail while it is offline, with two exceptions": this is a third, and a lone member a fourth. |
| P79 | While mail flows, a jammer of a kind that can be found is a `suspect` within five minutes, and is cleared about ten after its last fault. [jammers] | Kept, but README: "Honest relays can be named as jammers", and "Bans end when the delegate's key is rotated". |
| P87 | A new token of an old name gets none of the old one's drafts, files or leases. [api, cli, page] | "Drafts and sent copies belong to one token", and "Revoking a token ends its requests and leases". Nothing says that a new token of that name gets none, and after a restore it "keeps its drafts". |
| P88 | A restore brings no revoked token back. [cli] | "A scoped token whose file comes from your copy may have been revoked since, so it loses its secret". The flat promise is gone. README: "A saved copy of token files that includes `tokens-in-use` can bring a revoked token back." |
| P98 | Body, file name, subject and key are zeroed within about a second (or at the next start) once collected, failed, or cancelled before leaving. [store] | "They are then overwritten with zeros." No "within about a second", and no word of mail that was cancelled before it left. |
| P100 | The hashes of an idempotency key and its body go 24 to 26 running hours after settling, and the history row after 90 days. [store] | "24 hours after the message has settled", with no upper bound. |
| P127 | `recv --exec` collects on exit 0, rejects on 65, and otherwise tries for ever while later mail of that sender and channel waits. [apps] | Kept, with a new stop: "Mail from a key that has since been revoked waits for a person, and so does later mail of its sender and channel." |
| P129 | A drop folder sends a file only once it is closed and unchanged for 5 s, oldest first, and moves it to `sent/` only once the recipient has it. [apps] | New condition: "one local file system that has leases", else "It sends nothing". |
| P135 | Reading on the page does not collect, a removed item can be put back for an hour, and sent copies go after 30 days. [page] | "30 days from when all of it has arrived, or its warning was dismissed"; an unsettled letter "stays until you remove it", and "all periods begin anew at the upgrade". Safer for mail, weaker for erasing. |
| P138 | With shifts of at least 30 s, mail arrives in the recipient's next shift, and the sender sees `delivered` in its own next. [mailboxes] | Only "Keep an office on for at least 30 seconds at a time". No word of when mail or its receipt arrives. |
| P163 | One sender has at most 64 unfinished transfers, and abandoned ones go after 3 minutes, or 24 hours if over 64 KiB. [limits] | 64 is kept. "An idle one gives way", and store.md has "a day has passed". The 3 minutes are gone. |
| P176 | A start of a plain office mends any two bad pages of `store.db`, or eight in a row, and any one bad block of its log, and loses nothing. [store] | "mends any two bad pages of its database and any one bad block of its log". "Eight in a row" is gone. (It now also mends while it runs.) |
| P184 | `restore` refuses a running office, a `data` that is not empty, and a cut or altered backup. [ops] | "`restore` refuses a backup that is cut short or altered", but store.md: "Those of 0.3 to 0.6... do not show whether rows were left out or taken from another backup". The refusals of a running office and of a `data` that is not empty are gone. |

## 3. Lost in the shortening, wholly or in part

Most worth a line again, since they are about secrecy or loss: P86, P89, P90, P95, P97, P102, P105, P123, P131, P132, P171, P183.

| | old words, condensed | now |
| --- | --- | --- |
| P4 | `delivered`, a cancel's answer and a collect's 204 are given only once the change is on disk. [store] | Only in general: "The office confirms a change only once it is on disk". |
| P14 | The same key with other bytes, recipient or channel, or a bulletin's other site or group, gets 409. [api] | A bulletin's other site or group is gone. README lists it as a bug. |
| P15 | A repeat keeps the first try's subject, fields and compression, and works after the recipient is renamed. [api] | "A repeat keeps the first try's subject and fields." Compression and the rename are gone. |
| P31 | An `overdue` message that had not left since this start accepted it fails by its deadline at the latest. [api] | Only in internals/protocol.md. api.md: "fails 90 days after its deadline at the latest". |
| P38 | A receipt shows in lists and counts at most 250 ms late, and `GET /v1/messages/ID` ends that wait. [store] | Gone, but for the changelog of 0.6. |
| P41 | `state=failed` lists every failed message in the history, and each has one `message_failed` log line unless a crash or burst cost it. [ops] | `message_failed` is gone: "A crash or a burst can cost lines, so list failed mail with `status --state failed`." |
| P55 | A stolen office cannot crash, starve or speak for another, though on a thin link it can hold mail up for minutes. [threat] | "Genuine messages and receipts" against a stolen office. Nothing of crashing or starving another. |
| P64 | Each relay closes a revoked key's links as the news reaches it, and a connected office hears in about 3 s, or 7 s at rest. [relays] | "A link closes as soon as its key is void", and "takes seconds". The 3 s and 7 s are gone. |
| P65 | A revoked office that knows it answers sends with 403 `revoked`, and its inbox can still be read. [api] | The 403 is only in openapi.json. That the inbox can still be read is gone. |
| P69 | A forged or wrongly signed update, or another network's roster, is refused and changes nothing. [roster, deploy] | Only "`roster update` checks everything", in internals. openapi.json: "Updates before the refused one stay applied." |
| P70 | After a 200 from `POST /v1/roster`, charters, offices and roles outlast a power cut. [api] | Only internals: "A vacancy, and all that the root or the delegate signs, has the file written afresh at once." |
| P74 | `operator replace` and a join with the same folder are safe to repeat. [deploy] | Gone. |
| P83 | A scoped token sees and cancels only mail sent under its name, and gets 404 for any other id or bulletin. [api] | "listing or cancelling what was sent under this token's name". The 404, which hides that an id exists, is only in the changelog of 0.6. |
| P86 | Once `token revoke` returns, no write of that token takes effect, its waits get 401, its downloads break off and its leases end. [api] | "Revoking a token ends its requests and leases at once, but mail that was already accepted goes on." That no write takes effect after it returns is gone. |
| P89 | `Splitmesh-Proof` is right only from the office and for a live token, and guessing names reveals nothing. [api] | The steps are kept. "Only for a live token" and "guessing names reveals nothing" are gone. |
| P90 | Commands use only `api.sock`, and under the package no other user can take the API's port. [cli, ops] | That the commands use only `api.sock` is only in the changelog of 0.6. |
| P95 | `init office` makes no key until told how to lock it, and a key made locked never reaches the disk in the clear. [encryption] | Gone, both halves, but for the options in the changelog of 0.6. |
| P97 | After a successor's `restore` or `key adopt`, the former key opens nothing that it stores. [encryption] | Gone. Only `key adopt` prints it. |
| P102 | A request that breaks off leaves nothing behind, also across a crash. [api] | Gone. |
| P103 | What has arrived of a large file survives a restart at either end. [cli] | Not said. Internals imply it. |
| P105 | A tus `PATCH` gets 204 only once its bytes are on disk, and `HEAD` stays at least one byte short until there is a `Message-Id`. [api] | "The message is accepted when the last `PATCH` answers with `Message-Id`. An unfinished upload outlasts restarts". The sync before 204 and `HEAD`'s byte are gone. |
| P112 | A release with `claim` cannot end another claim's lease, and a scoped token ends only its own. [api] | Only a weaker line in openapi.json: "No lease of the caller's holds them." |
| P116 | An office's restart ends all leases and delays and keeps `attempts`, and a member's failure ends none. [api] | "A restart of the whole office ends all leases and delays." That `attempts` is kept is gone. |
| P118 | `send --wait` exits 0 on delivery, 4 on failure or `lost_by_recipient` and 5 at `--timeout`, and waits through `overdue` and restarts. [cli] | Waiting through `overdue` and restarts is gone. |
| P120 | The same `send` of a large file after a cut gives the same id with no `--key`, and sends anew only if the first certainly failed or was lost. [cli] | "gets a key by itself, so after an interruption just run the command again". "Sends anew only if..." is gone. |
| P123 | `recv` collects a message only after it has written it, and for a file synced it. [cli] | "collects only what it has written". The sync is gone. |
| P126 | `recv --out` files appear whole, in order, with mode 0600, inside the folder, and overwrite nothing. [cli] | "In order" is gone. |
| P131 | The page loads nothing from outside, shows a sender's text only as text, and has the office prove itself before it sends the token. [page] | Only "loads nothing from outside the office". Text as text, and the proof before the token, are gone. |
| P132 | The page's Send can be repeated after any outage or reload, and the letter goes once. [page] | Gone. |
| P133 | A letter of up to 12 MiB and 10,000 messages is accepted whole or stays a draft, and its recipients do not see each other. [page] | Only by implication: "A letter of over 12 MiB can run out of room part way." README has `letter_of_9_mib_goes_in_part`. |
| P134 | Drafts and sent copies belong to the token that wrote them, and two tabs that change one draft keep both versions. [page] | Two tabs are gone. |
| P141 | A mailbox keeps at most 1 GiB for an office, half of it from one sender (urgent mail counted apart), for 30 days, and further mail waits as `mailbox_full`. [mailboxes] | "Urgent mail counted apart" is gone. |
| P154 | A member's folder that is started twice exits, and a removed member erases its mail and exits. [members] | The row for a folder that is started twice is gone from members.md. Internals: "a clone never starts". |
| P157 | `failures_to_spare`, `mail_outlives_zone` and `zone_can_be_lost` never overstate, but for damage that has not yet been read. [members, copies] | "says how many more members can fail". "Never overstate" is gone, and README says that it can. |
| P158 | `/healthz` gives 503 from a member that does not serve, and stays 200 while sends are only refused. [api] | Only openapi.json's "if it is a member it serves". 200 while sends are refused is gone. |
| P161 | Queued mail takes next to no memory, and a large file streams in memory that does not grow with it. [store, api] | Gone. |
| P162 | Bodies in the API take an eighth of `memory_mb` (at least 12 MiB) each way, and no slow client holds up another. [api] | The eighth is kept. "No slow client holds up another" is gone. |
| P169 | On a full disk the office still starts, serves its inbox and lets mail be collected, and resumes within seconds of having room. [store] | "The inbox can still be read and collected, and the office resumes by itself". That it starts, and "within seconds", are gone. |
| P171 | `history_mb` forgets the oldest history early, with a warning, but never unsettled mail or a key under 24 hours old. [store] | "the oldest history is forgotten early". "Never unsettled mail or a key under 24 hours old" is gone, though the code keeps it. |
| P172 | The arrived part of a file is erased if it fails, its sender is revoked, or 30 days and its deadline pass with no more. [store] | A revoked sender is gone. |
| P177 | A power cut that tears the block being written loses nothing that was confirmed. [store] | Only in general: "a power cut loses nothing that was confirmed". |
| P180 | A damaged queued message stops no other mail, and damaged history affects no mail. [store] | "A damaged queued message stops no other mail" is gone. |
| P181 | `backup` writes one consistent, encrypted, verified moment of a running office, with mode 0600, while mail flows. [ops, store] | "Verified" and mode 0600 are gone. |
| P183 | A member's backup has the whole office, or fails while all holders of some mail are away. [members] | "copies the whole office". That it fails while holders are away is gone. |
| P193 | While a full outbox refuses sends, `doctor` exits 1 and `outbox_full` is 1, and `can_send` is false if the whole outbox is full. [api] | Gone but for `doctor`'s code and a line in openapi.json. |
| P195 | `outbox_messages` and `inbox_messages` equal what the store holds, and `sent_bytes_total` adds up to the bytes on the sockets. [api, limits] | Gone. The guide defers to `# HELP`. |
| P196 | `failed_messages_total` counts each failed or `lost_by_recipient` message by reason, at every serving member. [ops] | Gone. `# HELP`: "Sent messages that failed or were lost." |
| P197 | `bad_shares_total` rises for an operator only if one of its relays tampered or a sender's key is stolen. [relays] | Only the alert's "A relay alters or jams mail." |
| P198 | An office reports to observers within 15 s of a change in its safe plan, margin, disk or budget, and reads silent after 50 minutes. [ops] | "every 15 minutes, and when it changes". The 15 s are gone. |
| P199 | A node refuses an unknown or impossible setting, and the API an unknown query parameter. [ops, api] | The API's refusal of an unknown parameter is only in the changelog of 0.5. |

