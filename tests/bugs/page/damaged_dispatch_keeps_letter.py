"""One bit flips in the record that a letter was sent. Its fate is then unknown, so it must stay in Sent past the 30
days, and its writer must be able to erase it with its file. --control: no bit flips.
"""

import os
import time

from rig.disks import flip
from rig.mail import draft, items, send_draft
from rig.page_timers import serve, switch_off_for
from rig.times import DAY, World
from rig.verdict import CONTROL, need, run, say


def test():
    net = World(2)
    a, b = net.offices
    secret = os.urandom(3000)
    id = draft(a, [b], "Names of informants", [secret])
    file = a.get(f"/v1/mail/{id}")["files"][0]["id"]
    drafted = (a.data / "bodies").read_bytes()
    send_draft(a, id)
    need(len(b.take(2, 30)) == 2, "not delivered")
    time.sleep(5)
    a.stop()
    now = (a.data / "bodies").read_bytes()
    new = [at for at in range(0, len(now), 4096) if any(now[at : at + 64]) and not any(drafted[at : at + 64])]
    say("blocks that are left of the sending:", new)
    # Every second block is the parity of the one before.
    for at in [] if CONTROL else need(new, "the record was not found")[::2]:
        flip(a, at + 20)
    a.start()
    if not CONTROL:
        a.ready()
        serve(net, a, 3)
        switch_off_for(net, a, 31 * DAY)
        serve(net, a, 15)
    if id not in [it["id"] for it in items(a, "sent")]:
        return "the letter is in no folder"
    erased = a.call("DELETE", f"/v1/mail/{id}", b"{}")[0]
    if a.call("GET", f"/v1/mail/{id}/files/{file}/0")[0] != 404:
        return f"erasing the letter gives {erased}, and the office still serves its file"


run(test)
