# A collect that names its claim gives 204, and collects nothing

Found by an independent tester (a model). [The fix for late collects](late-collect-hides-a-stopped-command.md) made it, so no release has it.

**How it showed.** A worker claims two messages, puts the second off, and collects the first under its claim. That gives 204, "Durably out of the inbox", and the message stays.

**Cause.** A delay replaces the lease's claim, which the collect took for a later worker's. And it never said what it had left.

**Fix.** Under a delay, a message that has been claimed only once is the caller's. A collect that leaves any message gives 409.

**Cost.** From a message's second attempt, nothing shows whose delay it is. So that collect gets 409 too, and the guide says to collect first.

**Test.** `claims/collect_after_a_delay_does_nothing.py`
