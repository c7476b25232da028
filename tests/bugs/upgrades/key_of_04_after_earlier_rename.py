# Expected to fail: the repeat gets 409, which names the first message
"""As key_of_04_after_rename.py, but the rename comes before the upgrade.

--control: this version takes the first try too.
"""

from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, run


def test():
    program = PROGRAM if CONTROL else release("0.4")
    net = Network(2, 48, program=program)
    a, b = net.offices
    first = a.send(b, b"pay", Idempotency_Key="week-14")
    must("delegate", "rename", "--dir", net.keys / "delegate", b.name, "Goma", "--office", a.dir, program=program)
    net.down()
    net.start()
    a.ready()
    status, answer = a.call("POST", f"/v1/messages?to={b}", b"pay", Idempotency_Key="week-14")
    if first not in answer.decode():
        return f"the answer does not name the first message: {status} {answer}"
    if status != 202:
        return f"the repeat gets {status}, which names the first message"


run(test)
