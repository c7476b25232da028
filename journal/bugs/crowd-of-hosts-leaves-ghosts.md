# After a rack is lost, the join service gives slots to keys that the hosts have thrown away, and hosts fail to join

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Every new host can then boot from the same file", and gets "a dead relay's" slot. (docs/deployment.md)

**Trigger.** An ordinary fault. 20 of an operator's 44 relays vanish, so that their addresses drop packets. 20 new hosts boot together.

**How it shows.** 11 slots went to keys that no host held, and 16 of 20 hosts had joined after 229 s. In two more runs it was 7 and 9, and 11 of 20 hosts had joined when their `--wait 90s` ran out. 3 of 3 runs. Each such slot is lost for a further `--dead-after`, which was 10 s here and is 10 minutes by default. In the control the addresses refuse connections, and all 20 join at once.

**Cause.** Each claim of a dead slot makes a roll call of its own, under one lock (`Service::grant` and `call_roll`, src/admin/joining/service.rs). One silent relay makes that take 5 s. The 13th host in line passes `CALL_TIME`, drops its key and queues again with a new one. The service still signs the first.

**Fix.** All claims that wait share the next roll call, so none waits for more than two. A claim that has still taken 30 s is refused as busy, well before its host gives up. A host that dies during its claim can still cost a slot for one `--dead-after`.

**Test.** `crowd_of_hosts_leaves_ghosts.py`
