# A queued message lost both copies within `failures_to_spare`

**Found by.** The outside check, seed 9222 with `--members --mailboxes --tight`, once, before 0.4.0.

**How it showed.** One member was rolled back, and two disks were then wiped in turn. The rolled-back member found one more bad copy after
the office had called itself healthy, and a queued message was left with none.

**Cause.** Very likely [the replay that frees a listed block](members-1-replay-frees-a-listed-block.md): it needs a rollback, and its sign
is just that, a copy that goes bad after its holder was verified. The seed fixes the draws and not the timing, and had passed in two reruns,
so running it again proves nothing either way.

**Fix.** As for that bug.

**Test.** As for that bug.

**Cost.** None.
