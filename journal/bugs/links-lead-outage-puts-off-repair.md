# An outage puts off the making of copies for nine times as long

**Found by.** An independent tester (a model), as a lead. It then failed `adoption_gives_up_good_copies.py` once in CI.

**How it showed.** 90 s after a pause of 63 s, all three members served and could still spare no failure.

**Cause.** Under mail, copying rests nine times as long as its last step took. A step that spanned the outage counted in full.
That run's logs fit this and do not prove it.

**Fix.** A step counts as 1 s at most.

**Test.** `tests/bugs/members/adoption_gives_up_good_copies.py` meets it at times.

**Cost.** On a link so slow that a step takes over a second, copying has more than a tenth of it.

**Tried.** Five scripts that stall a holder's disk and then pause the others, to make the pause fall within a step. None showed the bug on the code
before the fix, so there is no test that fails without it, and that failure in CI may have had another cause.
