# Every page of the journal

Pages are not rewritten when the design moves on, so the last column says which later page replaces one. [The twenty that matter most](README.md) are the place to start.

## Toward 0.8

Each replaces what earlier pages say of its subject.

| page | subject |
| --- | --- |
| [fixes-of-0.8](fixes-of-0.8.md) | What fixing by cause gave and bred, and the debts that it leaves |
| [one-log](one-log.md) | The redo log, why it holds pages, and what each fault leaves. It replaces `log-parity`. |
| [tokens-in-the-store](tokens-in-the-store.md) | Only the store grants access, and doubt suspends |
| [two-clocks](two-clocks.md), [disks-that-may-be-old](disks-that-may-be-old.md) | Which clock may end a key, and who may declare a member dead |
| [proof-after-a-rollback](proof-after-a-rollback.md), [held-keys](held-keys.md) | What proves an arrival, and which sealing keys a mailbox still needs |
| [signers-intent](signers-intent.md), [no-default-port](no-default-port.md) | Founding a network, a retired key's bans, and the API's port |
| [answers-that-claim-too-much](answers-that-claim-too-much.md) | The audit's "cannot tell", and other answers |
| [page-sessions](page-sessions.md), [staff-page-wrong-answers](staff-page-wrong-answers.md) | The browser stores no token, and six wrong answers of the page |
| [edges-that-guessed](edges-that-guessed.md), [assumptions-about-outside-code](assumptions-about-outside-code.md) | Closed streams, batches and recipes; TLS, openraft and tus |
| [record-check-of-the-fixes](record-check-of-the-fixes.md) | Clients' records under faults, held against the promises |
| [where-the-time-goes](where-the-time-goes.md) | The mission's wait and its nodes' time, beside their limits |
| [jam-in-the-simulator](jam-in-the-simulator.md) | A forwarder that drops, the settings that jam, and the timers that one budget should replace |
| [speed-of-0.8](speed-of-0.8.md) | What the first speed work bred, and three gains that have a price |
| [budget-for-trouble](budget-for-trouble.md), [relays-dials](relays-dials.md), [lookouts](lookouts.md), [rates-come-back](rates-come-back.md) | The jam's loops, one estimate and one budget, and what still jams |
| [syncs-off-the-path](syncs-off-the-path.md), [news-in-one-sync](news-in-one-sync.md), [bytes-written](bytes-written.md) | Four syncs in series, why the commit loops stay two, and what a message syncs and writes |
| [members-read](members-read.md) | Why members' readers starved: the window, the shorter barrier, and long polls |
| [cold-code](cold-code.md) | A message's CPU is mostly cold misses: huge pages, skipped turns, and what binds |
| [invitations](invitations.md), [support](support.md) | Joining through a listener that nobody trusts; asking another office in shares |
| [second-growth-of-0.8](second-growth-of-0.8.md) | What testers found in the later changes, and tests that pass by their seed |
| [scale-0.8](scale-0.8.md), [slow-commits](slow-commits.md) | Twenty million an hour on many machines, a rising load, and the collapses that they showed |
| [stalled-members](stalled-members.md) | A member that stalls, and the window on the log |
| [ten-times-the-offices](ten-times-the-offices.md) | What grows with 30,000 offices and 6,000 relays |
| [results-0.8](results-0.8.md) | Every timed run of the finished version, beside 0.7 and `baseline` |
| [record-check-0.8](record-check-0.8.md), [sweeps-0.8](sweeps-0.8.md) | Clients' records under faults after the last fixes; which sweeps ran whole |
| [chance-failures](chance-failures.md) | Why whole runs of CI failed, with pages on [scripts](chance-failures-scripts.md), [Rust](chance-failures-rust.md) and [browsers](chance-failures-browser.md) |
| [patience-after-a-cut](patience-after-a-cut.md) | What the slowest mail waits for when three faults meet |
| [early-offer](early-offer.md), [prices-on-fast-paths](prices-on-fast-paths.md) | A first contact's offer goes ahead of the challenge; narrower plans, built and taken out |
| [short-shares](short-shares.md) | What sharing only a key gains, and how that choice is signed so that 0.7 bears it |
| [round-trips-between-zones](round-trips-between-zones.md) | A barrier of one round trip, and why the copy stays before the log's entry |
| [many-channels](many-channels.md), [large-file-speed](large-file-speed.md) | How channels share a train, and what binds a large file |
| [lists-follow-their-answers](lists-follow-their-answers.md), [turns-in-the-drop-folder](turns-in-the-drop-folder.md), [disk-for-short-notes](disk-for-short-notes.md) | Three cliffs behind a backlog, of which the last remains |
| [signatures-in-batches](signatures-in-batches.md) | A flooded hub's profile |
| [settings-from-headquarters](settings-from-headquarters.md), [repeatable-set-up](repeatable-set-up.md) | Signed settings and their trial; commands that are safe to repeat |
| [gateways](gateways.md), [packages](packages.md), [clients](clients.md) | Links inside ordinary TLS; ARM and stages; Python and JavaScript |
| [release-profile](release-profile.md), [mixed-versions](mixed-versions.md) | Thin LTO, and the real 0.7 beside today's program in CI |

## The fixes of 0.7

Each replaces what earlier pages say of its subject.

| page | subject |
| --- | --- |
| [fixes-of-0.7](fixes-of-0.7.md) | What the fixes bred and cost, the tests that changed, and the leads |
| [true-answers](true-answers.md) | The same for the fixes of wrong answers |
| [the-hard-remainder](the-hard-remainder.md), [costs-of-0.7](costs-of-0.7.md) | The same for the bugs that needed new mechanisms, and what all of it costs |
| [last-pass-of-0.7](last-pass-of-0.7.md) | The last small fixes and what they bred, the closing checks, and what there was no time for |
| [loosened-tests](loosened-tests.md), [brief-and-documents](brief-and-documents.md) | Eased checks, gaps to the brief, and documents that disagreed |
| [digests](digests.md), [sealing-keys](sealing-keys.md) | Thieves who have an office's disk |
| [roster-proofs](roster-proofs.md), [members-stops](members-stops.md) | What no design can help, with referees' verdicts |
| [promises-after-the-short-guides](promises-after-the-short-guides.md) | Promises of 0.6 that the guides had dropped |
| [body-parity](body-parity.md), [hedged-draws](hedged-draws.md) | Bad blocks of bodies, and keys in memory images |
| [one-row-for-a-message](one-row-for-a-message.md), [cancels-erase-held-mail](cancels-erase-held-mail.md), [explored-mailbox-faults-meet-mail](explored-mailbox-faults-meet-mail.md) | States, and held mail |
| [one-key-one-request](one-key-one-request.md), [guard-in-its-own-session](guard-in-its-own-session.md) | Idempotency keys, and `recv --exec` |
| [half-broken-members](half-broken-members.md), [queries-of-waybills](queries-of-waybills.md) | Members that half work, and honest relays |
| [after-0.6](after-0.6.md) | What was kept of the work after 0.6.0, and what was taken out |
| [mending-while-running](mending-while-running.md), [what-repair-gives-up](what-repair-gives-up.md), [what-a-restore-trusts](what-a-restore-trusts.md) | Damage, repair and restore at one machine |
| [one-members-damage](one-members-damage.md), [old-disks](old-disks.md) | The same among members |
| [only-a-bad-body-fails](only-a-bad-body-fails.md), [who-decides-the-time](who-decides-the-time.md) | What may fail a message |
| [full-tables](full-tables.md), [rejections-as-mail](rejections-as-mail.md), [format-7](format-7.md) | How facts reach the other side, and the new formats |
| [one-link-for-each-document](one-link-for-each-document.md), [private-replies](private-replies.md), [page-timers](page-timers.md), [bulletins-under-confirmed-rules](bulletins-under-confirmed-rules.md) | The staff page, and bulletins |

## The redesigns of 0.6

Each replaces what earlier pages say of its subject.

| page | subject |
| --- | --- |
| [one-path](one-path.md) | The rules that let damage, files and claims be written once for plain offices and members |
| [page-checksums](page-checksums.md), [failed-syncs](failed-syncs.md), [damage-at-members](damage-at-members.md) | Damage is detected, and is never an outcome |
| [assumptions-of-the-log](assumptions-of-the-log.md), [start-fence](start-fence.md) | What the log assumed of Linux and openraft; what a restarted member must hear |
| [files](files.md), [large-files-outside](large-files-outside.md) | A large file as one message: in the store, and in the API |
| [claims-in-one-command](claims-in-one-command.md) | The log decides a claim |
| [roster-statements](roster-statements.md) | The roster as a function of a set of statements |
| [deadlines](deadlines.md), [unwitnessed](unwitnessed.md), [passwords](passwords.md) | Time, rollbacks and thieves |
| [keys-locked-by-default](keys-locked-by-default.md), [the-port-and-the-socket](the-port-and-the-socket.md), [tokens-see-their-own-mail](tokens-see-their-own-mail.md) | Defaults that leak nothing |
| [other-versions](other-versions.md), [upgrading-members](upgrading-members.md) | One protocol at a time; an earlier version's log |
| [fault-model](fault-model.md) | Attempts to refute each case that is called beyond any design |
| [fault-model-stops](fault-model-stops.md) | The same for a paused recipient, forgotten voters, a lost log and damaged members |
| [audit-by-recipients](audit-by-recipients.md), [fixed-votes](fixed-votes.md) | Recipients as witnesses of a rollback; why the charter alone cannot prevent a second quorum |
| [anchor](anchor.md), [roster-last-leaks](roster-last-leaks.md) | A quorum or the anchor; who may close a handover |
| [first-voters](first-voters.md), [noted-anchors](noted-anchors.md), [closings-need-a-quorum](closings-need-a-quorum.md) | The last ways to a second quorum, or past a revocation |
| [rescues](rescues.md), [outages](outages.md), [figures-outages](figures-outages.md), [outage-waits](outage-waits.md), [dials-and-paced-mail](dials-and-paced-mail.md) | Finishing mail whose lanes have gone; judging lanes through an outage |
| [horizon](horizon.md) | Which mail a recipient may have forgotten |
| [parity](parity.md), [log-parity](log-parity.md), [idle-files-give-way](idle-files-give-way.md) | Mending a lone office's pages; the room of files and keys |
| [zones](zones.md), [slow-member](slow-member.md), [testament](testament.md), [history-later](history-later.md) | Members' failures that need no person |
| [lockstep](lockstep.md) | Real members under seeded faults |
| [mended-lab](mended-lab.md), [window-of-work](window-of-work.md), [overload-memory](overload-memory.md), [hub-wake-ups](hub-wake-ups.md), [readers-and-backups](readers-and-backups.md) | The hub: credit freed by finished work, its CPU, and what slowed it |
| [members-add-up](members-add-up.md) | What members carry, and where a failover's time goes |
| [masked-stock](masked-stock.md), [plans-with-stock](plans-with-stock.md), [figures-field](figures-field.md) | Key ahead that is safe to resume, and what it gains |
| [syncs](syncs.md), [median-wait](median-wait.md) | Each sync and each millisecond of a message |
| [compression](compression.md), [rest](rest.md), [share-headers](share-headers.md) | A field office's bytes |
| [push-and-drop-folder](push-and-drop-folder.md), [own-fields](own-fields.md), [groups-and-people](groups-and-people.md), [check-applications](check-applications.md) | Applications with no glue, and a check of each job |
| [naming-jammers](naming-jammers.md), [alerts](alerts.md), [joining](joining.md) | Operators' tools |
| [record-0.6](record-0.6.md), [record-final-0.6](record-final-0.6.md), [figures-0.6](figures-0.6.md), [figures-hub](figures-hub.md), [changed-checks-0.6](changed-checks-0.6.md) | The check of the record; what the redesigns cost; each test that was replaced |
| [check-receipts](check-receipts.md) | A check of receipts, and of signatures on the threads of links |
| [quick-ci](quick-ci.md) | Where CI's time went, and the tests that failed at times |
| [closings-give-nothing-back](closings-give-nothing-back.md) | Who may undo a revocation. It replaces closings-need-a-quorum. |
| [stops-without-tests](stops-without-tests.md) | Which stops are bugs, and which are the safe answer |
| [fault-model-stops](fault-model-stops.md) | Attempts to refute those stops |
| [crowded-hub](crowded-hub.md) | What binds a hub at ten times the load |
| [explorers-breaches](explorers-breaches.md) | The seeds that still breach |
| [zone-outage-at-scale](zone-outage-at-scale.md) | 20 million messages an hour on many machines, while a zone is dark |
| [figures-field](figures-field.md) | A field office's wait and bytes, and each change's gain |
| [house](house.md) | Folders, names and libraries |
| [results-0.6](results-0.6.md) | Each target, met or missed |

## Sharing and planning

| page | subject | superseded |
| --- | --- | --- |
| [codec](codec.md), [sharing](sharing.md) | Which code computes the shares; the payload and tags | |
| [planner](planner.md) | Counting for the width, and a linear program for the flow | |
| [width](width.md) | Width against size | its prices, by [lean-bursts](lean-bursts.md) |
| [bundling](bundling.md), [trains](trains.md) | Several messages in one set of frames | |
| [key-ahead](key-ahead.md), [key-ahead-review](key-ahead-review.md) | Sending key before the message, and an attempt to break it | |
| [lean-bursts](lean-bursts.md) | An ideal sender, and the last few percent of a burst | |
| [bursts-and-bulletins](bursts-and-bulletins.md) | What is left of bursts, bulletins and outages | |

## Flow control

| page | subject | superseded |
| --- | --- | --- |
| [spill](spill.md), [grants-by-rate](grants-by-rate.md) | Spill against Reserve; grants that hold a rate | |
| [roll-call](roll-call.md) | What late answers set off in a roll call, and the cures | |
| [share-log](share-log.md) | Going on after the recipient restarts | |
| [proof-of-a-flood](proof-of-a-flood.md) | When an office may be muted | the count of blind transfers, by [wide-failures](wide-failures.md) |
| [credit](credit.md), [grants](grants.md), [first-windows](first-windows.md), [memory-ceiling](memory-ceiling.md) | Credit for each sender, eviction and crowding | **wholly**, by [spill](spill.md) and [grants-by-rate](grants-by-rate.md) |
| [floods](floods.md), [isolation-seeds](isolation-seeds.md) | Muting a flood, and what the isolation seeds found | their rule for mutes, by [proof-of-a-flood](proof-of-a-flood.md) |
| [busy-hub](busy-hub.md) | What a busy hub's state machine costs | |
| [hub-machine](hub-machine.md), [hub-threads](hub-threads.md) | The same in 0.3, and threads for links | the times, by [busy-hub](busy-hub.md) |
| [uplink](uplink.md), [one-pair](one-pair.md), [write-batching](write-batching.md), [spacing](spacing.md), [cpu](cpu.md) | The uplink's queue, one pair at full speed, and where CPU goes | |
| [budget](budget.md) | A monthly budget of bytes | |

## Order and mailboxes

| page | subject | superseded |
| --- | --- | --- |
| [office-core](office-core.md), [runs](runs.md), [first-contact](first-contact.md) | Sessions, offers and the first exchange | |
| [order](order.md), [epochs](epochs.md), [twins](twins.md) | Order after a wipe or a restore; two copies of one office | |
| [watermarks](watermarks.md), [stream-numbers](stream-numbers.md) | Forgetting cursors safely; hiding channels' names | what they leave open, by [after-a-rollback](after-a-rollback.md) |
| [after-a-rollback](after-a-rollback.md) | True reports after a rollback, and mail that stays held | |
| [mailboxes](mailboxes.md) | Mailboxes | forgotten cursors by [watermarks](watermarks.md), and finding a recipient away by [absence](absence.md) |
| [absence](absence.md) | Finding a recipient away | |

## Links and the roster

| page | subject | superseded |
| --- | --- | --- |
| [links](links.md), [link-choice](link-choice.md), [link-frames](link-frames.md), [first-links](first-links.md) | How links are driven, chosen and framed | |
| [rate-controller](rate-controller.md) | One rate controller for both directions | where it stands, by [shared-links](shared-links.md) |
| [shared-links](shared-links.md), [late-relays](late-relays.md) | A blackout, a BBR upload and a short queue; late is not dead | |
| [fewer-values](fewer-values.md) | Merging and deriving tuning values | |
| [link-rates](link-rates.md) | Finding a link's rates by pings | **wholly**, by [rate-controller](rate-controller.md) |
| [outage-at-peak](outage-at-peak.md), [liveness-mechanisms](liveness-mechanisms.md) | An operator fails at peak; which ways of finding a dead link earn their place | blackouts, by [shared-links](shared-links.md) |
| [outage](outage.md), [recovery](recovery.md) | The reserve, a silent operator, and getting links back | in part, by [outage-at-peak](outage-at-peak.md) and [liveness-mechanisms](liveness-mechanisms.md) |
| [early-pongs](early-pongs.md), [bad-networks](bad-networks.md) | Jammers that answer early; translators, DNS and proxies | |
| [roster](roster.md), [names](names.md) | A roster that converges; names that read alike | its gossip, by [roster-pages](roster-pages.md) |
| [roster-pages](roster-pages.md), [witnesses](witnesses.md) | A roster of any size; who says that the rules are the newest | |

## The store and members

| page | subject | superseded |
| --- | --- | --- |
| [store](store.md), [store-format](store-format.md), [history](history.md), [disk-errors](disk-errors.md) | Where messages are kept, and what a disk error means | |
| [inbox-room](inbox-room.md), [spares](spares.md) | Room in the inbox and the outbox | |
| [copies](copies.md), [voters](voters.md), [matching](matching.md) | Two copies of each body; voters and failover; members that differ | overload by [members-overload](members-overload.md), and the round trip to match by [hops](hops.md) |
| [members-scale](members-scale.md) | What members carry when each holds a part | three members by [members-overload](members-overload.md), and a death by [failover](failover.md) |
| [members-overload](members-overload.md), [failover](failover.md), [hops](hops.md) | Members under overload; where a failover's time goes; fewer hops to `accepted` | |
| [history-ahead](history-ahead.md), [scrubbing](scrubbing.md), [member-memory](member-memory.md) | Why history is not sealed files; finding damage early; why a member's memory grew | |
| [group](group.md), [members](members.md) | The log, and how work is split over members | the spool and hollow entries by [copies](copies.md), speed by [voters](voters.md), and divergence by [matching](matching.md) |
| [members-load](members-load.md) | What members carried with a copy on each | **wholly**, by [members-scale](members-scale.md) |

## The API, the commands and the page

| page | subject | superseded |
| --- | --- | --- |
| [api-fairness](api-fairness.md), [api-proof](api-proof.md), [commands](commands.md) | No client holds up another; proving the office; saving an inbox | |
| [api-clients](api-clients.md) | Tokens, claims, large files and bulletins | in part, by the next row |
| [claims](claims.md), [revoking](revoking.md), [bundles](bundles.md) | Claims at any member; one rule for a revoked token; ids that stand for many messages | their races, by [late-writes](late-writes.md) |
| [late-writes](late-writes.md) | Writes that race with a revocation, or with each other | |
| [page](page.md), [mail](mail.md), [search](search.md), [fleet](fleet.md) | The staff page, its letters and search; the fleet view | |
| [pilot](pilot.md) | What a pilot tripped over | |

## Checks and figures

| page | subject | superseded |
| --- | --- | --- |
| [simulator](simulator.md), [simulating-protocol-2](simulating-protocol-2.md), [wide-explorer](wide-explorer.md), [ageing](ageing.md) | The simulator, its explorer, and long runs | |
| [wide-failures](wide-failures.md), [real-stores](real-stores.md) | What the failing wide seeds were; the node's own store in the simulator | |
| [outside-check](outside-check.md), [changed-checks](changed-checks.md), [fuzzing](fuzzing.md) | The check from outside; every check that was changed; fuzzing | |
| [lab](lab.md), [shaper](shaper.md), [many-machines](many-machines.md), [beside-nats](beside-nats.md) | Measuring on one machine and on many, and beside a peer | |
| [figures-0.5](figures-0.5.md) | What the fixes of 0.5 cost | |
| [figures-0.4](figures-0.4.md) | Version 0.4 against 0.3 and `baseline` | the roll call, the hub and three members, by their own pages |
| [baseline](baseline.md), [figures-0.2](figures-0.2.md), [figures-0.3](figures-0.3.md) | Earlier versions' figures | by [figures-0.4](figures-0.4.md) |
