"""As repeats/whole_file_reads_failed: a piece's first try arrives, and its second fails. Its spare is erased. The
recipient then loses its disk before it has saved the file. If the same `send --wait` exits 0, the recipient must have
the whole file (P73, P75).

--control: the disk is not lost.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Network(offices=3, relays=48)
    (a, b, box), path, out = net.offices, net.home / "file", net.home / "out"
    b.use_mailbox(box, a)
    a.restart("uplink_kbit_s = 20000")
    a.ready()
    path.write_bytes(os.urandom(32 * MIB))
    send = ["send", "--to", b.name, "--channel", "c", "--wait", path]

    def pieces():
        return a.get("/v1/messages?channel=c")["messages"]

    old = a.cli(*send, "--timeout", "1").out
    until(lambda: pieces()[0]["state"] == "held", 60, "no piece is held")
    a.stop()
    b.start()
    until(b.inbox, 60, "it does not arrive")
    b.stop()
    box.stop()
    a.configure("uplink_kbit_s = 1000000")
    a.start()
    a.json("DELETE", f"/v1/messages/{old}")
    new = a.cli(*send, "--timeout", "1", show=True).out
    need(len(pieces()) == 16, "it is not sent again")
    a.json("DELETE", f"/v1/messages/{pieces()[8]['id']}")
    b.start()
    until(lambda: pieces()[-1]["state"] == "delivered", 180, "the rest does not arrive")
    need(a.call("DELETE", f"/v1/messages/{pieces()[0]['id']}?erase_spare=true")[0] == 409, "the spare is not erased")
    if not CONTROL:
        b.wipe()
        until(lambda: pieces()[0]["reason"] == "lost_by_recipient", 90, "the loss is not reported")
    within(lambda: len(b.inbox()) >= 7, 15)
    say([(it["state"], it["reason"]) for it in pieces()])
    done = a.cli(*send, "--timeout", "20", show=True)
    b.cli("recv", "--out", out, show=True)
    if done.returncode == 0 and not (out / "file").exists():
        return f"`send --wait` exited 0 for a file that can never be whole, and reads {a.fate(new)}"


run(test)
