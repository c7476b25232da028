# Takes minutes.
"""docs/members.md: when "A member crashed, or is cut off", the office "Goes on".

One member of three crashes every 15 s, and its service manager starts it again. The other two run throughout. A field
office with 1 Mbit/s sends 1 MB, which takes it about 32 s. That must arrive.

--control: the member stays down.
"""

import os
import time

from rig.group import Group
from rig.verdict import CONTROL, run, say, within
from rig.zones import await_spread, number, owner_of


def test():
    net = Group(offices=6)
    hub, victim = net.members[0], net.members[2]
    net.healthy()
    for _ in range(3):
        await_spread(net)
        victim.kill()
        victim.start()
    await_spread(net)
    # A member that returns is given the same third of the offices each time.
    field = next(office for office in net.offices[1:] if owner_of(net, office, hub) is victim)
    field.restart("uplink_kbit_s = 1000")
    hub.greet(field)
    id, began, owners = field.send(hub, os.urandom(1_000_000)), time.monotonic(), []
    while time.monotonic() < began + 135:
        victim.kill()
        if not CONTROL:
            time.sleep(1)
            victim.launch()
        if within(lambda: field.state(id) == "delivered", 14, 0.5):
            return say(f"it arrived after {time.monotonic() - began:.0f} s")
        owners.append(number(owner_of(net, field, hub)))
    sent = field.metric("sent_bytes_total") / 1e6
    return f"after 135 s and {sent:.0f} MB sent, 1 MB reads {field.fate(id)}. Its conversation was at members {owners}"


run(test)
