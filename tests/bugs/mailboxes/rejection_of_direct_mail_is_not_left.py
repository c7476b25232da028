"""A recipient with a mailbox gets two forms directly, and their sender goes off. In its next shift it collects one and
rejects the other. The sender's next shift must show both fates, as it did in 0.6.

--control: one note had gone by the mailbox before.
"""

from rig.network import Network
from rig.verdict import CONTROL, run, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    if CONTROL:
        b.use_mailbox(box, a)
    b.restart(f'mailbox = "{box}"')
    b.greet(a)
    good, bad = a.send(b, b"a form"), a.send(b, b"a form with a mistake")
    a.await_state(bad, "delivered")
    a.stop()
    b.restart()
    b.ready()
    b.json("POST", "/v1/collect", {"ids": [bad], "rejected": "period is closed"})
    b.json("POST", "/v1/collect", {"ids": [good]})
    box.greet(b)
    b.stop()
    a.start()
    a.await_state(good, "collected")
    if not within(lambda: a.fate(bad) == ("rejected", "period is closed"), 30):
        return f"a rejected form still reads `{a.state(bad)}` after its sender's next shift"


run(test)
