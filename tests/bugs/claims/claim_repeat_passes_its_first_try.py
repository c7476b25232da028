"""A keyed claim takes long at one member, since it waits for a damaged message to heal. The worker repeats it at
another with the first connection still open, and older mail has become free. --control: it repeats at the same one.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.group import Group
from rig.verdict import CONTROL, run


def test():
    net = Group()
    (one, two, _), sender = net.members, net.offices[1]
    net.ready()
    for channel in "xy":
        sender.await_state(sender.send(one, b"note", f"&channel={channel}&filename=f"), "delivered")
    sender.stop()

    def claim(member, **key):
        return member.json("POST", "/v1/inbox/claim?limit=1&lease_s=600", timeout=120, **key)["messages"]

    for member in net.members:
        member.stop()
    for member in net.members:
        bodies = member.data / "bodies"
        bodies.write_bytes(bytes(bodies.stat().st_size))
        member.launch()
    net.healthy()
    (older,) = claim(one)
    first = ThreadPoolExecutor().submit(claim, one, Idempotency_Key="k")
    time.sleep(2)
    two.json("POST", f"/v1/inbox/release?claim={older['claim']}", {"ids": [older["id"]]})
    repeat = [it["id"] for it in claim(one if CONTROL else two, Idempotency_Key="k")]
    if missed := [it["id"] for it in first.result() if it["id"] not in repeat]:
        return f"the repeat got other mail, {repeat}, and {missed} waits out its lease"


run(test)
