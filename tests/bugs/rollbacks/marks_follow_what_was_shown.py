"""A restart marks what a client has had, in whichever way, and no other mail. A rollback or a reboot hides no repeat.

--control: only clean stops.
"""

import shutil
from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, need, run

WAYS = ["GET /v1/inbox", "GET /v1/inbox/bodies", "GET /v1/inbox/{id}", "POST /v1/inbox/claim?lease_s=1"]
FAULTS = ["rollback with no link", "rollback", "reboot", "kill"]


def test():
    net, wrong = Network(offices=2, relays=48), []
    a, b = net.offices
    b.greet(a)
    note, cases = b.note_of_shown(), [(way, "stop") for way in WAYS]
    cases += [] if CONTROL else list(zip(WAYS, FAULTS, strict=True))

    def deliver():
        a.await_state(id := a.send(b, b"pay 100"), "delivered")
        return id

    for way, fault in cases:
        shown, copy = deliver(), None
        if fault.startswith("rollback"):
            b.stop()
            copy = snapshot(b)
            if fault.endswith("no link"):
                net.signal_relays(SIGSTOP)
            b.start()
        need(b.call(*way.format(id=shown).split())[0] == 200, f"{way} is refused")
        unseen = deliver() if fault in ("stop", "kill") else None
        b.kill() if fault == "kill" else b.stop()
        net.signal_relays(SIGCONT)
        if copy:
            roll_back(b, copy)
            shutil.rmtree(copy)
        if fault == "reboot":
            note.unlink()
        b.start()
        b.ready()
        marks = {entry["id"]: entry["redelivered"] for entry in b.inbox()}
        wrong += [f"a repeat is unmarked after {way} and a {fault}"] * (not marks[shown])
        wrong += [f"unseen mail is marked after {way} and a {fault}"] * bool(unseen and marks[unseen])
        for id in b.drain():
            a.await_state(id, "collected")
    return "; ".join(wrong)


run(test)
