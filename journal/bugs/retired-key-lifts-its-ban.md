# A retired key lifts its own published ban

Found by an independent tester (a model), after 0.7.0.

**Promise.** "Bans outlast a rotation of the delegate's key" (docs/jammers.md), and a retired key can only take away.

**How it shows.** A ban is published after the export. Once the rotation is published too, the retired key signs a list without it. An office takes and publishes that, and `take-over` closes without a word of it.

**Cause.** `judge_bans` takes any later list of a key whose handover is open, and `would_lose_by` (crates/roster/src/rotation.rs) has no case for bans.

**Fix.** A node leaves out a retired key's list that frees a relay, as for roles and vacancies. That covers a longer list too, which pushes a ban past the limits.

**Test.** `jammers/retired_key_lifts_its_ban.py`
