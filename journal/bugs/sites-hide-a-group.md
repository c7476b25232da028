# A group was not offered if sites were named like it

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Typing "kenya" offered no bulletin, with sites `kenya-a` to `kenya-c` of one office each.

**Cause.** The list was cut to two before sites of one office were dropped.

**Fix.** They are dropped first.

**Test.** "a bulletin can go to the offices of a group, though sites of one office are named like it", in `tests/browser/headquarters.test.js`.
