"""Members of 0.5 have leased a message twice, and still hold it. After the upgrade, its next claim is the third.

--control: they are only restarted.
"""

import signal

from rig.group import Group
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, until


def test():
    net = Group(program=release("0.5"))
    hub, sender = net.offices
    net.ready()
    sender.await_state(sender.send(hub, b"work"), "delivered")

    def claim(query):
        return [entry["attempts"] for entry in hub.json("POST", f"/v1/inbox/claim?wait_s=30&{query}")["messages"]]

    need(claim("lease_s=0.5") + claim("lease_s=3600") == [1, 2], "it was not claimed twice")
    for member in net.members:
        member.signal(signal.SIGTERM)
    for member in net.members:
        member.stop()
    for member in net.members:
        member.launch(release("0.5") if CONTROL else PROGRAM)
    until(lambda: all(member.serves() for member in net.members), 120, "the members do not serve")
    if (attempts := claim("lease_s=60")) != [3]:
        return f"the next claim says {attempts} attempts"


run(test)
