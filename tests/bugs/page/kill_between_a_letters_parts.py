"""docs/page.md: a letter that a kill cuts short reads "Not all sent", its recipient sees that parts are missing, and
"Send the rest" gives each part once. Dismissing its warning changes none of that. --control: no kill.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig.disks import fit_switches, switch
from rig.mail import draft, items, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    fit_switches(a)
    a.restart()
    a.ready()
    files = [os.urandom(5 * MIB) for _ in range(12)]
    id = draft(a, [b], "Go by the maps.", files)
    # Or all the parts are accepted within a quarter of a second.
    switch(a, "slow_sync", not CONTROL)
    sending = ThreadPoolExecutor().submit(send_draft, a, id)
    if not CONTROL:
        until(lambda: a.get("/v1/messages").get("messages"), 60, "no part was accepted", 0.001)
        a.kill()
        need(sending.result()[0] == 0, "the kill came too late")
        switch(a, "slow_sync", False)
        a.start()
        accepted = len(a.get("/v1/messages")["messages"])
        until(lambda: len(b.inbox()) == accepted, 120, "the first parts did not arrive")
        if not within(lambda: [it["parts_here"] for it in items(b, "inbox") if it["incomplete"]] == [accepted], 10):
            return f"the recipient sees {items(b, 'inbox')}"
        told = [(it.get("letter", {}).get("part"), it.get("letter", {}).get("parts")) for it in b.inbox()]
        if told != [(part, 13) for part in range(accepted)]:
            return f"a program that reads the inbox is told {told}"
        a.json("PATCH", "/v1/mail", {"ids": [id], "read": True})
        states = [it["state"] for item in items(a, "sent") for it in item["deliveries"]]
        if states != ["interrupted"]:
            return f"with {accepted} parts of 13 accepted, Sent shows {states}"
        need(send_draft(a, id)[0] == 204, "the rest is refused")
    until(lambda: [it["incomplete"] for it in items(b, "inbox")] == [False], 180, "the letter is not whole")
    if [body for _, body in b.take(13, 60)] != [b"Go by the maps.", *files] or b.inbox():
        return "the parts are not those of the letter, once each"


run(test)
