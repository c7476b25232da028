"""Keys outgrow their room, so the spares' keys are erased. The sender restarts, and the recipient loses its disk. All
the mail must come again, with its bytes.

--control: no relay is lost, so no key is erased.
"""

import os
import shutil

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    b.stop()
    own_disk(a, 200)
    bodies = {}
    while id := a.try_send(b, body := os.urandom(2 * MIB)):
        bodies[id] = body
    for relay in [] if CONTROL else net.relays[::6]:
        relay.kill()
    until(lambda: a.get("/v1/status")["links_up"] == (48 if CONTROL else 40), 60, "the links did not follow")

    def all_arrive():
        b.start()
        has_last = within(lambda: b.call("GET", f"/v1/inbox/{list(bodies)[-1]}")[0] == 200, 200, 1)
        return has_last and all(b.call("GET", f"/v1/inbox/{id}")[1] == body for id, body in bodies.items())

    if not all_arrive():
        return f"accepted mail cannot leave: {a.fates(bodies)}"
    b.stop()
    a.restart()
    shutil.rmtree(b.data)
    if not all_arrive():
        return f"the spares do not come again: {a.fates(bodies)}"


run(test)
