# Mail that was collected in another container comes again unmarked

**Fixed.** Found by an independent tester (a model).

**How it shows.** An office stops with unread mail, and its disk gets a snapshot. It runs with no link and another `/dev/shm`, as in a container or on another machine, and the mail is collected. The disk is rolled back, and the office starts in its first place. The mail is there again, without `redelivered`.

**Promise.** The mark is set "on what was listed or read before the office's last start" (`docs/api.md`).

**Cause.** [The note of what was shown](known-19-unseen-mail-is-marked.md) is believed, since neither this machine's memory, the disk nor the relays know of the run in between. Before that fix, all was marked.

**Fix.** Memory, disk and relays are the same as after a plain restart, so nothing can tell the two apart. A missing mark is worse than a needless one, so the note is gone, and every start marks the whole inbox again.

**Test.** `rollbacks/mail_collected_elsewhere_is_unmarked.py`
