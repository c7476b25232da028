# An office of members stops for good when its own mail fills its disks

**Found by.** An independent tester (a model), reading [the fix for a plain office](store-15-full-sender-delivers-nothing.md), which had left members out.

**How it showed.** Three members accepted 24 messages of 2 MiB with little disk left. Two arrived, and the rest only after a restart of all members.

**Cause.** A member's commands take effect in order, each once enough holders have its content. A key that no holder had room for waited, and
behind it the receipts that would have freed room. The store could not refuse it, since one member's disk must not decide a command's effect.

**Fix.** The proposer decides, and the log carries its word. An entry that too few holders have room for gives its turn to one with the same
commands, less the content of its keys, parcels and forwarded parcels. Every store then refuses those, as a plain office's does, and says so in its status.

**Tried first.** That alone failed 2 of 7 runs. The members sealed parcels until no key fitted, and what was free lay in pieces smaller than a
key. So a holder now leaves room for a parcel's key, and while the members are short of room one parcel waits for its key at a time. A holder
that has no room at the end of its file gives the unused pieces back to the disk. The two went in together, so we do not know that each is needed.

**Test.** `commands_that_find_no_room_give_their_turn_to_their_stand_in_and_hold_up_no_others`, and `tests/bugs/room/full_members_wedge.py`,
which showed the bug in one of two runs before the fix. With `--mailbox` the tester saw it in three of three.

**Cost.** An entry with a key or a parcel is encoded twice. Each put looks at the free disk. Members that are short of room seal more slowly.
