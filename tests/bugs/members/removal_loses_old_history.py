"""The only member that has the old history is down. A backup must say why it is refused, and `member remove` must not
give that history up unasked. Once the member is back, it hands it over and goes. --control: all have the history.
--lose-mail: it stays down, and is given up.
"""

import sys

from rig.old_history import two_lack_history
from rig.verdict import CONTROL, run, within


def test():
    net, old = two_lack_history()
    first, *others = net.members
    backup = others[0].cli("backup", "--out", "backup")
    if others[0].cli("member remove", "1").returncode:
        if "--lose-mail" in sys.argv:
            done = others[0].cli("member remove", "1", "--lose-mail")
            return done.returncode and f"it cannot be given up: {done.err}"
        first.launch()
    if not within(lambda: len(net.listing(others[0])["members"]) == 2, 120):
        return f"the member is never removed: {others[0].cli('member list').out}"
    if not within(lambda: all(member.state(old[0]) == "collected" for member in others), 30):
        return f"the removal lost the history: {others[0].call('GET', f'/v1/messages/{old[0]}')}"
    if not CONTROL and "still copying" not in backup.err:
        return f"a backup meanwhile says: {backup.err}"


run(test)
