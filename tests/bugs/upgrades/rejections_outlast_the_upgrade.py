"""Recipients of 0.6 reject two notes while their sender is off. The receipt for the first lies at a mailbox, and the
recipient stays off. For the second, another recipient has the text only in its store. All are upgraded. The
sender must then read both texts.

--control: this version made the rejections.
"""

from rig.network import Network
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run, until, within


def test():
    old = PROGRAM if CONTROL else release("0.6")
    net = Network(4, 48, program=old)
    a, b, c, mailbox = net.offices
    for node in net.relays + net.offices:
        node.program = old
    b.use_mailbox(mailbox, a)
    a.await_state(held := a.send(b, b"a form"), "held")
    a.await_state(direct := a.send(c, b"a form"), "delivered")
    a.stop()
    b.start()
    until(b.inbox, 60, "the held form does not arrive")
    b.json("POST", "/v1/collect", {"ids": [held], "rejected": "in a receipt"})
    c.json("POST", "/v1/collect", {"ids": [direct], "rejected": "in a store"})
    b.stop()
    net.down()

    for node in [*net.relays, mailbox, c, a]:
        node.program = PROGRAM
        node.launch()
    a.ready()
    wanted = [("rejected", "in a receipt"), ("rejected", "in a store")]
    if not within(lambda: [a.fate(held), a.fate(direct)] == wanted, 120):
        return f"after the upgrade the rejected forms read {a.fate(held)} and {a.fate(direct)}"


run(test)
