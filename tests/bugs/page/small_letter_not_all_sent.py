"""Short letters are sent until the disk is full. The last reads "Not all sent", and is neither a draft nor accepted in
the page's eyes, yet all of it is delivered. Control: the disk has room.
"""

import time

from rig.disks import fill, own_disk
from rig.mail import draft, send_draft
from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    own_disk(a, 100)
    letters = [draft(a, [b], f"{n} " + "word " * 4000) for n in range(60)]
    if not CONTROL:
        fill(a, leave_mib=65)
    count = 0
    for letter in letters:
        count += 1
        if (answer := send_draft(a, letter))[0] != 204:
            break
    time.sleep(10)
    item = a.json("GET", f"/v1/mail/{letter}")
    states = [it["state"] for it in item["deliveries"]]
    print(count, "sent;", len(b.inbox()), "arrived;", answer, "again:", send_draft(a, letter), item["kind"], states)
    if states == ["interrupted"]:
        return (
            f"a letter of 20 KB reads 'Not all sent', and {'has' if len(b.inbox()) == count else 'has not'} been "
            "delivered"
        )


run(test)
