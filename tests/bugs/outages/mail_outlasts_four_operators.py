"""Three operators of twelve are killed while a bulletin is under way. One more is paused in the middle of a large file
with a note behind it, and the sender and one recipient crash.

--control: the operators stay.
"""

import os
from signal import SIGCONT, SIGSTOP

from rig.files import File, await_part, has_whole
from rig.network import Network
from rig.office import MIB
from rig.outages import await_keyed, lose_operators, rescues
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=3, relays=96)
    a, b, c = net.offices
    a.restart("uplink_kbit_s = 16000")
    for office in (b, c):
        office.greet(a)
        office.signal(SIGSTOP)
    news = os.urandom(3 * MIB)
    bulletin = a.json("POST", "/v1/bulletins", news)["id"]
    copies = [it["id"] for it in a.json("GET", f"/v1/bulletins/{bulletin}")["recipients"]]
    for copy in copies:
        await_keyed(a, copy)
    lose_operators(net, () if CONTROL else (0, 1, 2))
    for office in (b, c):
        office.signal(SIGCONT)
    if not CONTROL and not within(lambda: rescues(a) >= 2, 60):
        return f"the bulletin is not rescued, and reads {a.fates(copies)}"
    file = File(a, b, 12)
    ids = [*copies, file.id, a.send(b, b"a note")]
    await_part(a, file.id)
    lose_operators(net, () if CONTROL else (3,), SIGSTOP)
    for office in (a, c):
        office.kill()
        office.start()
    if not within(lambda: all(a.state(id) == "delivered" for id in ids), 180):
        return f"the mail reads {a.fates(ids)}, though a safe plan exists"
    if not (has_whole(b, copies[0], news) and has_whole(c, copies[1], news) and file.arrives(0)):
        return "other bytes arrived"
    if [entry["id"] for entry in b.inbox()] != [copies[0], *ids[2:]]:
        return "the mail is out of order"


run(test)
