"""One bit flips in the record that a letter was sent. The letter must stay in Sent, and its file must be gone after 31
days. --control: no bit flips.
"""

import os
import time

from rig.clocks import faketime
from rig.disks import flip
from rig.mail import draft, items, send_draft
from rig.network import Network
from rig.verdict import CONTROL, need, run, say, within


def test():
    a, b = Network(2, 48).offices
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
    for at in [] if CONTROL else need(new, "the record was not found"):
        flip(a, at + 20)
    a.start()
    if id not in [it["id"] for it in items(a, "sent")]:
        return "the letter is in no folder"
    erased = a.call("DELETE", f"/v1/mail/{id}", b"{}")[0]
    if erased < 300 and a.call("GET", f"/v1/mail/{id}/files/{file}/0") == (200, secret):
        return f"erasing the letter gives {erased}, and the office still serves its file"
    if erased >= 300 and (erased != 500 or id not in [it["id"] for it in items(a, "sent")]):
        return f"erasing the letter gives {erased}, and Sent has {items(a, 'sent')}"
    # The first sweep notes the damage, and its 30 days count from then.
    time.sleep(10)
    a.stop()
    a.start(**faketime(FAKETIME="+31d"))
    if not within(lambda: a.call("GET", f"/v1/mail/{id}/files/{file}/0")[0] == 404, 150, 1):
        return "after 31 days, the office still serves the letter's file"


run(test)
