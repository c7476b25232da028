# A failed write of `member.toml` was never repeated

**Found by.** An independent tester (a model), by reading.

**How it showed.** The file did not list a new member, so an old disk there would not have waited for that one.

**Fix.** `keep_seat` tries again each second.

**Test.** `members/seat_is_not_written_again.py`
