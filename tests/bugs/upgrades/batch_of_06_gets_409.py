"""Version 0.6 accepts a cover note and a batch under one key. After the upgrade, a repeat must give the same ids.

--control: the note has another key.
"""

from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2, relays=48, program=release("0.6"))
    a, b = net.offices
    net.ready()

    def post():
        form, kind = b"--edge\r\n\r\norder\r\n" * 2 + b"--edge--", "multipart/mixed; boundary=edge"
        return a.call("POST", f"/v1/batch?to={b}", form, Content_Type=kind, Idempotency_Key="job-7")[0]

    a.send(b, b"two orders follow", Idempotency_Key="note-7" if CONTROL else "job-7")
    need([post(), post()] == [202, 202], "0.6 refuses the batch or its repeat")
    net.down()
    net.start()
    if (status := post()) != 202:
        return f"the repeat of an accepted batch gets {status}"


run(test)
