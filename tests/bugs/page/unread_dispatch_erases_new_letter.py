"""A draft lies for 31 days and is then sent. Minutes later the sector with the record of its sending cannot be read for
80 s. When it is back, the letter and its file have been erased from Sent. Control: the draft lay for one day.
"""

import os
import time

from rig.clocks import faketime
from rig.disks import bad_sector
from rig.mail import draft, items, send_draft
from rig.network import Network
from rig.verdict import CONTROL, need, run, say


def test():
    a, b = Network(2, 48).offices
    id = draft(a, [b], "The survey", [os.urandom(3000)])
    a.stop()
    later = faketime(FAKETIME="+1d" if CONTROL else "+31d")
    a.start(**later)
    drafted = (a.data / "bodies").read_bytes()
    need(send_draft(a, id)[0] == 204 and len(b.take(2, 30)) == 2, "not delivered")
    time.sleep(5)
    need(a.get(f"/v1/mail/{id}")["kind"] == "sent", "not in Sent")
    a.stop()
    now = (a.data / "bodies").read_bytes()
    new = [at for at in range(0, len(now), 4096) if any(now[at : at + 64]) and not any(drafted[at : at + 64])]
    say("blocks that are left of the sending:", new)
    env, is_bad = bad_sector(a, new[-1])
    is_bad.touch()
    a.start(**later | env | {"LD_PRELOAD": f"{env['LD_PRELOAD']} {later['LD_PRELOAD']}"})
    for _ in range(40):
        a.call("GET", f"/v1/mail/{id}")
        time.sleep(2)
    is_bad.unlink()
    a.stop()
    a.start(**later)
    say([(it["kind"], it["text"]) for it in items(a, "sent")])
    if a.call("GET", f"/v1/mail/{id}")[0] == 404:
        return "a read error that passed erased the copy of a letter that was sent two minutes ago"


run(test)
