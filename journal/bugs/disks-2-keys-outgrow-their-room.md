# Keys outgrew the room that was set aside for them

**Found by.** An independent tester (a model), on real processes.

**How it showed.** On 48 relays, the last pieces of an accepted file of 240 MiB waited as `disk_full`.

**Cause.** [Our own fix](known-4-spares-give-way.md) set 2.5 times the mail aside, a figure that was taken from a comment. Keys take 2.73 times there.

**Fix.** It sets 2.8 times aside.

**Test.** None in CI. The tester's script needs a disk of 900 MiB in memory.

**Cost.** An office of a small network queues a tenth less on a full disk.

**What is left.** A key's size is known only once it is planned. With under 48 relays up, or far fewer than the roster has, it is larger still, and mail waits until disk is freed.

`tests/bugs/store/keys_outgrow_their_room.py` shows what is left with 40 of 48 relays up, and is expected to fail.
