"""`redelivered` is set "on what was listed or read before the office's last start" (docs/api.md). The staff page shows
a message, and the office restarts. It shows another, which is collected, and the disk is rolled back.

--control: `GET /v1/inbox` shows them too.
"""

from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net, wrong = Network(offices=2, relays=48), []
    a, b = net.offices
    b.greet(a)
    for fault in "restart", "rollback":
        a.await_state(id := a.send(b, b"pay 100"), "delivered")
        if fault == "rollback":
            b.signal(SIGSTOP)
            copy = snapshot(b)
            b.signal(SIGCONT)
        until(lambda: b.get("/v1/mail?folder=inbox").get("items"), 30, "the page lists nothing")
        until(lambda id=id: b.get(f"/v1/mail/{id}").get("text") == "pay 100", 30, "the page does not show it")
        if CONTROL:
            b.inbox()
        if fault == "rollback":
            b.collect(id)
            b.kill()
            roll_back(b, copy)
        b.stop()
        b.start()
        b.ready()
        wrong += [fault] * (not b.inbox()[0]["redelivered"])
        b.drain()
    if wrong:
        return f"mail that the page has shown is not marked after a {' or a '.join(wrong)}"


run(test)
