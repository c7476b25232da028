"""Four members lose one of two sites with its disks, under load. Once empty machines stand in for it, all that was
accepted must arrive. --control: the site keeps its disks.
"""

import shutil
from signal import SIGSTOP

from rig.group import Group
from rig.load import Load
from rig.verdict import CONTROL, need, run, within


def make_again(member, survivor):
    """As docs/members.md says."""
    own = (member.dir / "member.toml").read_text().splitlines()
    theirs = (survivor.dir / "member.toml").read_text().splitlines()
    keys = ("member", "address", "listen")
    lines = [it for it in own if it.startswith(keys)] + [it for it in theirs if not it.startswith(keys)]
    (member.dir / "member.toml").write_text("\n".join(lines))
    shutil.rmtree(member.data)


def test():
    net = Group(members=4)
    net.healthy()
    net.ready()
    load = Load(net)
    net.set_zones("aabb")
    for site, survivor in [(net.members[:2], net.members[2]), (net.members[2:], net.members[0])]:
        if not within(lambda: "would lose no mail, but could stop" in net.members[0].cli("member list").out, 120):
            return f"the office never says that its mail outlives a site: {net.listing()}"
        need(load.moves(), "no mail moves")
        for member in site:
            member.signal(SIGSTOP)
        for member in site:
            member.kill()
            if not CONTROL:
                make_again(member, survivor)
        for member in site:
            member.launch()
        if not load.moves(120):
            return f"the office does not come back: {net.listing()}"
    return load.finish()


run(test)
