"""A letter that reads "Not all sent" has parts waiting in the outbox. The page offers no Cancel, but Remove and Erase,
and those parts are delivered afterwards. Control: there is room for the whole letter.
"""

import os
import time

from rig.browser import browser
from rig.mail import draft, send_draft, send_until_disk_fills
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    b.stop()
    staff = a.scoped("staff", "--can", "send,read")
    secret, id = staff.token, draft(staff, [b], "The list of informants.", [os.urandom(16 * MIB)])
    status = (send_draft if CONTROL else send_until_disk_fills)(staff, id)[0]
    need(status == (204 if CONTROL else 507), f"Send gets {status}")
    do = browser(a, secret)
    do("page.click('#tabs a[href=\"#sent\"]')")
    do("page.click('#rows a')")
    do("button('Forward').waitFor()")
    shown = do("page.innerText('#reader')")
    print(shown)
    if "Cancel sending" in shown:
        return None
    do("button('Remove').click()")
    do("page.click('#tabs a[href=\"#removed\"]')")
    do("page.click('#rows a')")
    do("button('Erase now').click()")
    do("page.click('#erase-question button[value=erase]')")
    time.sleep(1)
    need(
        not any(a.json("GET", f"/v1/mail?folder={it}", token=secret)["items"] for it in ("sent", "removed", "drafts")),
        "not erased",
    )
    b.start()
    if within(b.inbox, 40):
        time.sleep(3)
        return (
            "it could not be cancelled, was erased, and then arrived: "
            f"{[it['filename'] or 'the text' for it in b.inbox()]}"
        )


run(test)
