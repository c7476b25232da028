"""One sender's delivery fails alike at every member. A trigger in the database stands for damage that all have
inherited. Another office has the same shard, since its id is 64 higher, and its mail must go on. --control: it
fails nowhere.
"""

import os
from pathlib import Path

from rig.deployment import Deployment, inbox, post, state
from rig.disks import change_sealed
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within

FAULT = """CREATE TRIGGER fault BEFORE INSERT ON inbox WHEN NEW.sender = (SELECT sender FROM inbox WHERE ord = 1)
           BEGIN SELECT RAISE(ABORT, 'planted'); END"""


def send(sender, to, body):
    return until(lambda: (it := post(sender, to, body))[0] == 202 and it[1]["id"], 60, "no send")


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Unlucky")
    net.import_absent_offices(63)
    net.enrol("Other")
    net.run("HQ", "Unlucky", "Other")
    members = net.grow("HQ")
    first = send("Unlucky", "HQ", b"first")
    until(lambda: all(map(inbox, members)), 60, "the first message did not arrive")
    for member in members:
        net.stop(member)
    for member in members:
        change_sealed(f"{member}/data", "SELECT 1" if CONTROL else FAULT)
        net.start(member)
    send("Unlucky", "HQ", b"second")
    until(lambda: CONTROL or "planted" in Path("HQ.log").read_text(), 60, "the delivery was never tried")
    ids = {sender: send(sender, to, os.urandom(4 * MIB)) for sender, to in (("Other", "HQ"), ("HQ", "Other"))}
    need(int(ids["Other"].split("-")[0]) - int(first.split("-")[0]) == 64, "they have different shards")
    if not within(lambda: all(state(*it)[0] == "delivered" for it in ids.items()), 120):
        return f"the other office's mail is starved: {[state(*it) for it in ids.items()]}"


run(test)
