"""A file that is too large for the disk is attached to a draft, and left out again. Its chunks stay, so the office
takes no mail until the next hourly sweep. Control: the draft is erased.
"""

import os
import time

from rig.browser import browser
from rig.disks import free_mib, own_disk
from rig.mail import deliver, items
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    (net.home / "film.mp4").write_bytes(os.urandom(150 * MIB))
    own_disk(b, 170)
    deliver(a, b, b"before")
    do = browser(b)
    do("page.click('#write')")
    do("page.fill('#subject', 'Film')")
    do(f"page.setInputFiles('#picker', '{net.home}/film.mp4')")
    do("page.getByText('Not fully attached').waitFor({timeout: 90000})")
    do("button('Leave out film.mp4').click()")
    time.sleep(3)
    print(do("page.innerText('#draft-state')"), "|", do("page.innerText('#draft-problem')"))
    (item,) = items(b, "drafts")
    print("files of the draft:", item["files"])
    if CONTROL:
        b.json("DELETE", f"/v1/mail/{item['id']}", {"draft": item["version"]})
    urgent = a.send(b, b"evacuate", "&priority=urgent")
    state = a.json("GET", f"/v1/messages/{urgent}?wait_s=100", timeout=120)
    print(b.call("POST", f"/v1/messages?to={a.name}", os.urandom(2 * MIB)))
    if state["state"] != "delivered":
        return (
            f"100 s after the file was left out, {free_mib(b)} of 170 MiB are free and urgent mail is "
            f"{state['state']}, {state.get('reason')}"
        )


run(test)
