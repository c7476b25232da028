"""docs/members.md: an office of three "tolerates the loss of 1", and "A member crashed, or is cut off: Goes on".

A firewall on the leader's machine begins to drop what comes to its member port. Its own calls to the others still work.
The other two reach each other and the relays, so mail must go on.

--reject: the firewall resets. --control: the same rule on a member that does not lead.
"""

import sys
import time

from rig.group import Group
from rig.load import Load
from rig.verdict import CONTROL, need, run, say
from rig.zones import by_role, firewall, mend, one_line, port


def test():
    net = Group()
    net.healthy()
    net.ready()
    load = Load(net)
    for turn in range(6):
        need(load.moves(), "no mail moves")
        victim = by_role(net, "voter" if CONTROL else "leader")[0]
        firewall(f"tcp dport {port(victim)} {'reject with tcp reset' if '--reject' in sys.argv else 'drop'}")
        time.sleep(7)
        if not load.moves(45):
            health = [member.call("GET", "/healthz")[0] for member in net.members]
            return (
                f"try {turn + 1}: no mail moves for 45 s. /healthz: {health}. {one_line(victim.cli('member list').out)}"
            )
        say("mail moves")
        mend()
        net.healthy()
    return load.finish()


run(test)
