# Members with 10 Mbit/s between them can never accept a message of 8 MiB

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** A message has "0 to 2 GiB", and for 503 `busy`, "Try again after a second" (docs/api.md). No guide gives a least rate for the line between members or zones.

**Trigger.** Plain use. Three idle members have 10 Mbit/s each way to each member's port.

**How it shows.** Six tries, at each member in turn and on an idle line, all got 503 after 6.4 s: "this member is cut off from the others or catching up". All three serve, and `doctor` exits 0 (2 of 2). At 50 Mbit/s, a batch of eight such messages got 503 at each member (3 of 3 tries). Control, at 40 Mbit/s: 202. By the same sum, the pieces of a large file need about 6 Mbit/s, and a message of 2 MB about 3. That was not run.

**Cause.** `Line::late_at` in `crates/placement/src/writer/line.rs` calls a holder late below 130 Mbit/s. Once all are late, the job counts as starved, and `retry_the_starved` in `crates/placement/src/writer.rs` fails it after 5 s, though its puts are moving. Each try also sends the body to both others.

**Fix.** The writer hears when bytes of a put last moved. A job fails only after 5 s with no progress towards a holder that it could use. [The decisions](../half-broken-members.md) say more.

**Test.** `members_on_a_thin_line_refuse_large_mail.py`. `a_request_fails_only_once_its_bytes_have_stopped_moving`.

**Cost.** A send waits for as long as the line needs. Its body still goes to a second holder when the first is late.
