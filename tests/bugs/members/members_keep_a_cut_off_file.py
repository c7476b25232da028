"""A program has handed two pieces of a file to a member when that is killed or paused, or all are killed. No member may
keep any of it. --control: only the program stops.
"""

import http.client
import os
import time
from signal import SIGCONT, SIGSTOP

from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def restart(members):
    for member in members:
        member.kill()
    for member in members:
        member.launch()


def pause(member):
    member.signal(SIGSTOP)
    time.sleep(3)
    member.signal(SIGCONT)


def test():
    net = Group()
    first, second, _ = net.members
    net.ready()

    def kept():
        return [len(it) - it.count(0) for it in ((member.data / "bodies").read_bytes() for member in net.members)]

    faults = {
        "its member's crash": lambda: restart([first]),
        "its member's pause": lambda: pause(first),
        "another member's crash": lambda: restart([second]),
        "a crash of all": lambda: restart(net.members),
    }
    for name, strike in faults.items():
        net.healthy()
        link = http.client.HTTPConnection(first.address, timeout=60)
        headers = {"Authorization": f"Bearer {first.token}", "Content-Length": str(15 * MIB)}
        link.request("POST", "/v1/messages?to=office-2", os.urandom(10 * MIB), headers)
        until(lambda: sum(kept()) > 12 * MIB, 60, "nothing is stored")
        if not CONTROL:
            strike()
        link.close()
        if not within(lambda: not any(kept()), 45, 0.5):
            return f"after {name}, the members keep these bytes of an interrupted send: {kept()}"


run(test)
