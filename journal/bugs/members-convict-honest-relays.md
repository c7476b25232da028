# An observer of three members convicts every honest relay that it doubts: 20 of 60 after a fault of three seconds

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** A doubt only leads to a trial, which "fails if the pong is back in 2 s and an echo is not in 4 s". "Act on the verdict". (docs/jammers.md)

**Trigger.** The recommended headquarters (three members, observer), and an ordinary fault. Four field offices lose their paths to 20 of 60 relays for 3 s while it writes to them. No relay is touched. Pausing those relays for 2 s does the same, and so does restarting them after a pause of 1 s.

**How it shows.** Within a minute all 20 are suspects, with no missing, late or bad share. `fleet` advises bans, and `doctor` fails with `too_many_jammers` at two members. 2 of 2 runs, and 1 of 1 for each of the other two triggers. With headquarters on one machine, none is named (2 of 2). Restarts of one relay, office or member at a time named none in 4 minutes each.

**Cause.** `Office::on_delivery` (crates/protocol/src/office/input.rs) drops a frame with `!self.owned.holds(from)` before it looks at its kind. An echo comes from the office's own id, whose shard only one member holds. So every other member drops its own echoes, fails every trial, and convicts any relay that it ever doubts. An observer believes itself.

**Fix.** An echo is handled before the check of the shard. It is the only body that an office sends to itself. It costs nothing.

**Test.** `members_convict_honest_relays.py`
