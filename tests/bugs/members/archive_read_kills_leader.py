"""A passing disk error must not end a member, nor stop an office that has a majority running (P125, P105, P106).

One of three members is down while the office accepts 32 MiB of log. Then the leader's reads fail with EIO for one
second. With --control the office accepts only a little before the same second of errors.
"""

import time

from rig.disks import fit_switches, switch
from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = stopped_network(offices=3, members=3)
    fit_switches(*net.members)
    net.start()
    for office in net.offices[1:]:
        office.stop()
    listed = net.members[0].get("/v1/status")["group"]["members"]
    leader = net.members[next(member["id"] for member in listed if member["role"] == "leader") - 1]
    other, away = (member for member in net.members if member is not leader)
    away.kill()
    for turn in range(2 if CONTROL else 28):
        need(
            leader.batch(net.offices[1 + turn % 2], [({}, b"note")] * 10_000, "&channel=" + "c" * 64),
            "a batch was refused",
        )
    time.sleep(4)
    need(not leader.is_dead() and within(other.can_send, 20), "the two members do not serve")
    switch(leader, "fail_read")
    time.sleep(1)
    switch(leader, "fail_read", False)
    time.sleep(5)
    has_exited = leader.is_dead()
    if has_exited:
        say("the leader has exited:", leader.last_words())
        leader.launch()  # as its service would

    def is_accepted():
        return other.call("POST", f"/v1/messages?to={net.offices[1].name}", b"after")[0] == 202

    goes_on = within(is_accepted, 30, 1)
    if has_exited or not goes_on:
        return (
            f"one second of read errors {'ended' if has_exited else 'did not end'} the leader; 30 s after it was "
            f"started again the office {'accepts mail' if goes_on else 'still refuses all mail'}"
        )


run(test)
