"""docs/members.md: `failures_to_spare` is "How many more members can fail before the office stops or loses mail", and
`zone_can_be_lost` says "that the office would go on too".

Of three members in three zones, only the first can reach the relays, as when a new site's firewall was opened only for
the members' port. If `member list` then says that one can be lost, mail must go on without the first.
Otherwise `member remove` must refuse to remove it.

--control: all reach the relays.
"""

import re
import time

from rig.load import Load
from rig.verdict import CONTROL, need, run, say, until
from rig.zones import firewall, marked_group


def test():
    net = marked_group(3)
    first, *rest = net.members
    net.set_zones("abc")
    until(lambda: net.listing().get("zone_can_be_lost"), 60, "no zone can be lost")
    ports = ",".join(re.search(r':(\d+)"', (relay.dir / "settings.toml").read_text())[1] for relay in net.relays)
    if not CONTROL:
        firewall(*(f"meta skgid {member.group} tcp dport {{ {ports} }} drop" for member in rest))
    for member in rest:
        member.restart()
        net.healthy(spare=0)
    load = Load(net, streams=1)
    time.sleep(30)
    need(load.moves(), "no mail moves")
    listing, doctor = net.listing(first), first.cli("doctor")
    say(first.cli("member list").out, [member.metric("failures_to_spare") for member in net.members])
    if not listing["failures_to_spare"] and not listing["zone_can_be_lost"]:
        if "reaches the relays" not in (removal := first.cli("member remove", 1, timeout=120)).err:
            return f"the only member that reaches the relays may be removed: {removal.out}{removal.err}"
        return load.finish()
    first.kill()
    if not load.moves(45):
        said = {key: listing[key] for key in ("failures_to_spare", "zone_can_be_lost")}
        return (
            f"`member list` said {said} and `doctor` exited {doctor.returncode}, but without member 1 no mail "
            "moves for 45 s"
        )
    return load.finish()


run(test)
