"""A large file fails, and the same `send --wait` hands it over again while its recipient is away. A day later the key
of the failed one has expired. One more repeat must find the one that waits, and add none (P3, P73).

--control: only 20 hours pass.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.uptime import ahead
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2, relays=48)
    (a, b), path, flag = net.offices, net.home / "file", net.home / "ahead"
    a.stop()
    b.stop()
    a.start(**ahead(flag, 20 if CONTROL else 26))
    path.write_bytes(os.urandom(10 * MIB))
    send = ["send", "--to", b.name, "--channel", "c", "--wait", "--timeout", "1", path]

    def probe():
        return a.send(b, b"x", Idempotency_Key="probe")

    def states():
        return [it["state"] for it in a.get("/v1/messages?channel=c")["messages"]]

    probed = probe()
    for id in probed, a.cli(*send).out:
        a.json("DELETE", f"/v1/messages/{id}")
    b.start()
    until(lambda: states() == ["failed"] and a.state(probed) == "failed", 60, "it has not failed")
    b.stop()
    need(a.cli(*send).returncode == 5 and len(states()) == 2, "it is not sent again")
    flag.touch()
    a.send(b, b"other mail")
    a.kill()
    a.start()
    need((probe() == probed) == CONTROL, "the sender's clock did not move as meant")
    need(a.cli(*send, show=True).returncode == 5, "the repeat did not wait")
    if len(states()) != 2:
        return f"the file is on its way twice: {states()}"


run(test)
