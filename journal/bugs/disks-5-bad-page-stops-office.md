# A bad page stopped an office that had no majority without that member

**Found by.** An independent tester (a model), on real processes. It came from our fix for [a replay that took a refused send](record3-2-replay-takes-a-refused-send.md).

**How it showed.** One page of a member's index of keys was bad, and a keyed send reached it. In an office of two members, or of three with one dead, every request then got 503,
also after a restart, and `member replace` was refused. The build before healed by itself.

**Cause.** That fix left a member two ways to give up a read: it had no other member, or the others had gone on without it. Here neither could become true, so it tried for ever.
Our wrong guess was that a member with company can always be left behind.

**Fix.** That part is undone. At any member, a page that stays unreadable for 20 s is the outcome of the client's request that meets it. The digests then differ, and the member that
fails its own check copies one that passes. The sync before such an outcome is matched stays. It is enough for the replay's script, with one member and with three.

**Test.** `tests/bugs/damage/bad_page_stops_two_members.py` and `bad_page_and_dead_member.py`.

**Cost.** The undone rule guarded against this: two of three members cannot read a page for 20 s and agree on the refusal, one of them loses its disk, and the third replays the entry and accepts
the send. This fix opened that again.

**Since.** Both that case and a bad page that only the office's own commands reach are [fixed](lead-two-refuse-and-the-third-accepts.md), and a read error is no longer an outcome while another voter can read on.
