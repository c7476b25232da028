"""The leader of three has syncs that take 200 ms, under load. It must be named and give up the lead, its conversations
and new copies. No mail may then wait for its disk at all, and it must get its part back when that recovers.
--control: its disk stays quick.
"""

from rig.disks import fit_switches, switch
from rig.group import Group
from rig.load import Load
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Group()
    net.down()
    fit_switches(*net.members)
    net.start()
    number = next(row["id"] for row in net.healthy()["members"] if row["role"] == "leader")
    slow, load = net.members[number - 1], Load(net)

    def row():
        return net.listing()["members"][number - 1]

    def shards():
        return [part["part"] for part in slow.json("GET", "/v1/parts")["parts"] if part["member"] == number]

    need(load.moves(), "no mail moves")
    until(shards, 60, "it has no conversations")
    if not CONTROL:
        switch(slow, "slow_sync")
        for verb in ["doctor", "member list"]:
            if not within(lambda verb=verb: f"member {number} has a slow disk" in slow.cli(verb).out, 60):
                return f"`{verb}` does not name the slow member"
        if not within(lambda: row()["role"] != "leader" and not shards(), 60):
            return f"the slow member keeps the shards {shards()}: {row()}"
        need(load.moves(), "no mail moves")
        switch(slow, "stall_sync")
        if not load.moves():
            return "mail waits for the slow member's disk"
        switch(slow, "stall_sync", False)
        switch(slow, "slow_sync", False)
    if not within(lambda: not row()["slow"] and shards(), 120):
        return f"the member does not get its part back: {row()}"
    return load.finish()


run(test)
