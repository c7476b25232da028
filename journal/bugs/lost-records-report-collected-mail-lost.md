# After lost records, collected mail is reported lost

Found by an independent tester (a model), and fixed.

**Promise.** States are true. A repair of lost records gives up no mail, and collected mail can only come again.

**How it shows.** The second of three messages is collected while its sender is off. After `records` is lost and repaired, the sender reads `lost_by_recipient`, which invites a second send. A sender that had no receipt yet reads `failed`, `superseded` and `maybe_delivered`, even for mail that is still in the inbox.

**Cause.** The [stand-in cursor](../what-repair-gives-up.md) calls each gap in the inbox `skipped`, though it cannot know that.

**Fix.** The stand-in knows nothing below its last gap, neither what it skipped nor what was rejected. So mail below that gap reads `unconfirmed` once it has left the inbox. The case of a sender with no receipt has no script, and was not run again.

**Test.** `damage/lost_records_report_collected_mail_lost.py`
