"""A member must live through the restart of the other two, also when its program file has been replaced, as an upgrade
does.

The third member's program is replaced by a copy of itself, with a rename. Then the other two are restarted. With
--control the file stays as it is.
"""

import os
import shutil

from rig.network import stopped_network
from rig.program import PROGRAM
from rig.verdict import CONTROL, run, until, within


def test():
    net = stopped_network(offices=2, members=3)
    one, two, third = net.members
    third.program = str(net.home / "splitmesh")
    shutil.copy(PROGRAM, third.program)
    net.start()
    if not CONTROL:
        shutil.copy(PROGRAM, third.program + ".new")
        os.rename(third.program + ".new", third.program)
    for member in (one, two):
        member.kill()
    for member in (one, two):
        member.lose_memory()
        member.launch()
    until(lambda: one.can_send() and two.can_send() or third.is_dead(), 40, "the office did not come back")
    if within(lambda: third.is_dead(), 10):
        return f"the member that nobody touched has exited: {third.last_words()}"
    if not within(third.can_send, 30):
        return "the third member runs but does not serve"


run(test)
