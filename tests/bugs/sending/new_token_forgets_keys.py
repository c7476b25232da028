"""A program's token is replaced by one of the same name, and the program repeats its last send under the same
idempotency key.

--control: the token stays.
"""

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    a, b = net.offices
    clerk = a.scoped("clerk", "--can", "send")
    first = clerk.insist(b, b"pay once")
    if not CONTROL:
        must("token", "revoke", "--dir", a.dir, "clerk")
        clerk = a.scoped("clerk", "--can", "send")
    again = clerk.try_send(b, b"pay once")
    a.await_state(again or first, "delivered")
    if len(b.inbox()) > 1:
        return "a send that was repeated under its key was delivered twice"


run(test)
