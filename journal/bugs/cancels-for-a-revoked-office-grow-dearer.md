# Cancelling a backlog for a revoked office takes the square of its size

**Found by** an independent tester (a model).

**Promise.** None names a speed, but cancelling is the way out of a full outbox (`docs/api.md`).

**How it shows.** 8,000 cancels in turn took 55 s if their recipient was revoked, and 6 s if it was only off. Each took longer than the last. At that growth, one recipient's 250,000 messages would take about ten hours, on the thread that all the office's writes need.

**Cause.** Cancelled mail that never left stays unsettled, as `Withheld`, until its deadline. Each cancel clears `ask_store_at_s` (`Queue::on_withdrawn`, `crates/protocol/src/conversation/send/queue.rs`). `on_recipient_revoked` then has the store read every such row again, and `Verdict::Unknowable` changes none of them.

**Fix.** A cancel has the store look only at the newly withdrawn positions. It looks at all of them once a minute, as before.

**Test.** `sending/cancels_for_a_revoked_office_grow_dearer.py`.
