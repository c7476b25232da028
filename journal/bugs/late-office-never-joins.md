# A new office never joins if churn has replaced the relays in its roster file, even with live seeds

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "a node passes on all that its folder holds, so a new relay or office publishes its own enrolment", and an office whose relays were all replaced "finds the network through" a seed. (docs/deployment.md)

**Trigger.** Plain use. Section 4 enrols with `--out` and no `--office`, so the delegate's folder never learns of new relays. At the brief's 5% an hour, about one of 600 is left after five days. A file that takes a week to reach its office does the same. So should a successor's.

**How it shows.** 0 links after 90 s, and headquarters had never heard of the office. `doctor` says `blocked_port`, and advises opening the firewall. 3 of 3 runs. In the control the enrolment is published elsewhere, and the same file joins through a seed in under 10 s.

**Cause.** The office and the seed's relay are strangers to each other. Each sends `Sync`, and each ignores a stranger's (`(None, _) => {}` in `Links::on_parsed`, crates/protocol/src/links.rs). So neither ever hands over its enrolment.

**Fix.** A relay answers a stranger who does not know it either with its own enrolment, once a link, and asks again. The office then knows it, and hands over its roster as usual.
Having the office speak first was rejected: its enrolment can share a statement with hundreds of offices' names, and whoever controls its DNS can pose as a seed.

**Cost.** Anyone who reaches a relay can learn its name, site and slot. A seed does not help if its operator's key was appointed after the office's file was written: the other operators' seeds then do.

**Test.** `late_office_never_joins.py`
