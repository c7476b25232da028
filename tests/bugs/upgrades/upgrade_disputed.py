"""Members of 0.3 are restarted one at a time, and a bulletin is sent while each is away. Nobody has collected those
yet. Later all serve, and are upgraded as docs/members.md says. The office must come back (P142).

--control: the bulletins are sent while all members are there. --term: they are stopped by SIGTERM. That shows it
only when they stop at one entry; otherwise a sound member is outvoted.
"""

import signal
import sys
import time

from rig.group import upgrade
from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(members=3, relays=48, program=release("0.3"))
    net.down()
    for node in net.relays + net.machines():
        node.program = release("0.3")
    hub = net.members
    net.start()
    for k, m in enumerate(hub):

        def bulletin():
            return need(hub[k - 1].call("POST", "/v1/bulletins", b"x" * 1000 * (k + 1))[0] == 202, "no bulletin")

        if CONTROL:
            bulletin()
        m.stop()
        time.sleep(1)
        if not CONTROL:
            bulletin()
        time.sleep(3)
        m.start()
        time.sleep(2)
    until(lambda: len(net.offices[1].inbox()) == 3, 60, "not delivered")
    time.sleep(3)
    print(hub[0].cli("member list", program=release("0.3")).out)
    for m in hub:
        m.signal(signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
    for m in hub:
        m.stop()
    for _ in range(2):
        for m in hub:
            m.kill()
        if upgrade(hub, release("0.3"), 25):
            return print("outvoted:", [m.name for m in hub if "differs from the majority" in m.logged()])
    print(hub[2].cli("member list").out)
    need(any("no majority agrees" in m.logged() for m in hub), "it stopped for another reason")
    return "no member serves after the upgrade, nor after another restart: their databases differ"


run(test)
