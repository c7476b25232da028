"""A plain office has one flipped bit in a block of its history, for which docs/store.md says to do nothing. It grows to
three members, and all is green. A client then repeats one send under its key, which must cost only that request (P105).

--control: no bit is flipped.  --mended: it had a bad page of keys instead, which its own restart has mended.
--cancel: the client cancels that old message instead.
"""

import os
import sys
import time

from rig.disks import database_alone, lose_parity, zero_database
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, say, within


def damage(office):
    lose_parity(office)
    path = office.data / "store.db"
    with database_alone(path) as db:
        block = db.execute("SELECT row FROM history WHERE span = 0").fetchone()[0]
        key = db.execute("SELECT row FROM keys WHERE ord = 60").fetchone()[0]
    stored = path.read_bytes()
    if "--mended" in sys.argv:
        return zero_database(office, stored.index(key) // 1024 * 1024, 1024)
    at = next(stored.index(end) for end in (block[-16:], block[-32:-16]) if end in stored)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([stored[at] ^ 1]), at)


def test():
    net = Group(members=1)
    first, other = net.offices
    net.ready()
    bodies = [os.urandom(100) for _ in range(300)]
    ids = [first.insist(other, body) for body in bodies]
    need(len(other.take(300, 60)) == 300, "the mail did not arrive")
    first.await_collected(ids)
    time.sleep(3)
    first.stop()
    other.stop()
    if not CONTROL:
        damage(first)
    first.start()

    def repeat():
        if "--cancel" in sys.argv:
            return first.call("DELETE", f"/v1/messages/{ids[59]}")
        return first.call("POST", f"/v1/messages?to={other}", bodies[59], Idempotency_Key=digest(bodies[59]))

    say("at the plain office:", repeat(), "serves:", first.serves())
    net.add(), net.add()
    net.healthy()
    queued = first.insist(other, b"queued")
    status = repeat()[0]
    other.launch()
    if not within(lambda: any(it["id"] == queued for it in other.inbox()), 30):
        return f"after the repeat, queued mail never leaves: {first.last_words()}"
    if any(member.is_dead() for member in net.members) or not (CONTROL or status == 500):
        return f"the repeat got {status}, and these have ended: {[it.is_dead() for it in net.members]}"


run(test)
