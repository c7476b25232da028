# A bad page at a snapshot's source hides old ids for good

**Found by** an independent tester (a model).

**How it showed.** A bit had flipped in the leader's page of `runs`, and a member was added. That one gave 404 for 255 of 300 collected messages.

**Cause.** A snapshot passes over that table, since the blocks of history give it again. But it leaves the old blocks out, and those that were fetched later were never noted there.

**Fix.** `Store::take_history` notes the runs of each block that it stores.

**Test.** `members/bad_page_at_the_source_hides_old_ids.py`.
