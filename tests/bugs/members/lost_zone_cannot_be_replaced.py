"""Four members lose one of two zones for good. The stop is right, but a command must then make the lost members again,
as four_lose_one_of_two_sites.py does by hand.

--control: the zone loses only one of its members.
"""

from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group(members=4)
    survivor = net.members[0]
    net.healthy()
    net.set_zones("aabb")
    until(lambda: "would lose no mail, but could stop" in survivor.cli("member list").out, 120, "no two zones", 0.5)
    net.offices[1].stop()
    sent = {
        member.insist("office-2", body): digest(body) for member in net.members for body in [member.address.encode()]
    }
    lost = [4] if CONTROL else [3, 4]
    for number in lost:
        net.members[number - 1].kill()
    for number in lost:
        new = survivor.at(net.home / f"new-{number}", f"127.0.0.1:{next(net.ports)}")
        command = "member replace", number, "--out", new.dir, "--api", new.address
        done = survivor.cli(*command, timeout=200)
        if number == 3:
            if done.returncode == 0 or new.dir.exists():
                return "a member is made again with no majority, and without a person's word"
            if "--lose-mail" in done.err:
                done = survivor.cli(*command, "--lose-mail", timeout=200)
        if done.returncode != 0:
            return f"no command replaces a member of the lost zone: {done.err}"
        new.launch()
        net.members[number - 1] = new
    if not within(lambda: survivor.try_send("office-2", b"after"), 120, 1):
        return f"the office does not come back: {net.listing()}"
    net.healthy()
    if missing := net.deliver(net.offices[1], sent):
        return f"mail was lost with the zone: {missing}"


run(test)
