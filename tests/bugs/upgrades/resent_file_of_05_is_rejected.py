"""An upgrade loses no mail (CHANGELOG.md). Under 0.5, a half-sent file passes its deadline. A note arrives, and the
`send --wait` is repeated, which queues only the failed pieces. Both offices are upgraded. The file must arrive.

--control: no note.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.program import release
from rig.verdict import CONTROL, need, run, until, within

OLD = release("0.5")


def test():
    net = Network(2, 48, program=OLD)
    a, b = net.offices
    a.stop()
    a.configure("uplink_kbit_s = 20000")
    a.start(OLD)
    net.ready()
    file, content = net.home / "file", os.urandom(12 * MIB)
    file.write_bytes(content)

    def send():
        waiting = "--deadline", "45s", "--wait", "--timeout", "1s"
        return a.cli("send", "--to", b.name, *waiting, file, program=OLD).out.split()[0]

    def states():
        return [it["state"] for it in a.json("GET", "/v1/messages")["messages"]]

    id = send()
    until(b.inbox, 90, "no piece arrives")
    b.stop()
    until(lambda: a.state(id) in ("overdue", "failed"), 90, "the deadline does not pass")
    b.start(OLD)
    until(lambda: set(states()) == {"delivered", "failed"}, 60, "the rest does not fail")
    if not CONTROL:
        a.await_state(a.send(b, b"The file comes again."), "delivered")
    b.stop()
    id = send()
    need(a.state(id) in ("waiting", "sending"), "the repeat has queued nothing")
    net.down()
    a.configure("uplink_kbit_s = 100000")
    net.start()

    until(lambda: not {"waiting", "sending"} & set(states()), 120, "the pieces do not leave")
    if not within(lambda: b.call("GET", f"/v1/inbox/{id}") == (200, content), 15, 0.5):
        return f"the file never arrives whole, and reads {a.fate(id)}. The sender lists {states()}"


run(test)
