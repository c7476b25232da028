"""One bit of one old block of history is flipped. Lists of newer mail, and the staff page's inbox, then fail."""

import os
import re
import time

from rig.disks import database_alone, lose_parity
from rig.network import Network
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    b.stop()
    old = a.send(b, b"cancelled long ago")
    a.call("DELETE", f"/v1/messages/{old}")
    b.start()
    need(len(a.batch(b, [({"Channel": "old"}, b"old")] * 300)) == len(b.take(300, 30)), "not delivered")
    time.sleep(2)
    a.stop()
    lose_parity(a)
    path = a.data / "store.db"
    with database_alone(path) as db:  # Only to find the block, and to have the log copied in.
        block = db.execute("SELECT row FROM history ORDER BY span").fetchone()[0]
    with open(path, "r+b") as file:
        for found in [] if CONTROL else re.finditer(re.escape(block[:32]), file.read()):
            os.pwrite(file.fileno(), bytes([block[0] ^ 1]), found.start())
    a.start()
    a.ready()
    need(CONTROL or a.call("GET", f"/v1/messages/{old}")[0] == 500, "the block is not damaged")
    arrived = b.send(a, b"new mail for the staff")
    until(lambda: a.inbox(), 30, "not delivered")
    b.stop()
    failed = a.send(b, b"new", "&deadline_s=1")
    time.sleep(2)
    b.start()
    need(within(lambda: a.state(failed) == "failed", 30), f"{a.fate(failed)}")
    wrong = {}
    for path, wanted in [
        ("/v1/messages?state=failed", failed),
        ("/v1/messages", failed),
        ("/v1/mail?folder=inbox", arrived),
    ]:

        def answer():
            return a.call("GET", path)

        if not within(lambda: wanted.encode() in answer()[1], 5, 1):
            wrong[path] = answer()[0]
            print(path, answer())
    if wrong:
        return f"with one old block of history damaged, new mail is missing from {wrong}"


run(test)
