"""One of three members is down, and another restarts.

--control: none restarts.
"""

from rig.group import Group
from rig.verdict import CONTROL, run, within


def test():
    net = Group()
    first, second, third = net.members
    net.healthy()
    third.kill()
    if not CONTROL:
        second.stop()
        second.launch()
    if not within(lambda: first.try_send(net.offices[1], b"note"), 30, 0.5):
        return "two of three members run, and accept no mail for 30 s"


run(test)
