"""Version 0.6 accepts a batch. After the upgrade, other bytes under its key must get 409 (docs/api.md).

--control: this version accepts the batch.
"""

from rig.network import Network
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2, relays=48, program=PROGRAM if CONTROL else release("0.6"))
    a, b = net.offices
    net.ready()
    form, kind = b"--edge\r\n\r\norder\r\n" * 2 + b"--edge--", "multipart/mixed; boundary=edge"
    a.json("POST", f"/v1/batch?to={b}", form, Content_Type=kind, Idempotency_Key="job-7")
    net.down()
    net.start()
    if (status := a.call("POST", f"/v1/messages?to={b}", b"a note", Idempotency_Key="job-7")[0]) != 409:
        return f"other bytes under the key of a batch get {status}"


run(test)
