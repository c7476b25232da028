"""A program sends under a key with 0.4. The office is upgraded, the recipient is renamed, and the program repeats its
request. --control: this version takes the first try too.
"""

from rig.mail import rename
from rig.network import Network
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48, program=PROGRAM if CONTROL else release("0.4"))
    a, b = net.offices
    first = a.send(b, b"pay", Idempotency_Key="week-14")
    net.down()
    net.start()
    a.ready()
    rename(net, a, b.name, "Goma")
    status, answer = a.call("POST", f"/v1/messages?to={b}", b"pay", Idempotency_Key="week-14")
    if status != 202 or first not in answer.decode():
        return f"the repeat gets {status} {answer}"
    if (status := a.call("POST", "/v1/messages?to=misspelt", b"pay", Idempotency_Key="week-14")[0]) != 409:
        return f"the same key for an office that never was gets {status}"


run(test)
