"""Two of three members are killed under load, at once or just after each other, and start again with no reboot. By what
the second had time to note, the office goes on or starts anew. Either way all mail must come once and in order, and
SIGTERM must stop the third.

--control: only one is killed.
"""

import signal
import time

from rig.group import Group
from rig.load import Load
from rig.verdict import CONTROL, need, run, within


def test():
    net = Group()
    net.ready()
    *struck, third = net.members[CONTROL:]
    load = Load(net)
    load.may_be_marked = lambda entry: third.said("this one starts again")
    for gap in 0, 0.03, 0.06, 0.3:
        net.healthy()
        need(load.moves(), "no mail moves")
        for member in struck:
            member.kill()
            time.sleep(gap)
        for member in struck:
            member.launch()
        if not within(lambda: all(it.serves() for it in net.members), 60) or not load.moves():
            return f"after kills {gap} s apart the office has stopped: {third.cli('member list').out}"
    if wrong := load.finish():
        return wrong
    third.signal(signal.SIGTERM)
    if not within(third.is_dead, 30):
        return "30 s after SIGTERM the third member still runs"


run(test)
