"""The warning "Not all sent" is dismissed, and Send the rest then finishes the letter. Its file is turned down. That
must be counted beside Sent, and the letter must stay. --control: the first warning is not dismissed.
"""

import os

from rig.mail import draft, send_draft, send_until_disk_fills
from rig.office import MIB
from rig.page_timers import serve, switch_off_for
from rig.times import DAY, World
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = World(2)
    laptop, away = net.offices
    away.stop()
    laptop.ready()
    id = draft(laptop, [away], "See the survey.", [os.urandom(13 * MIB)])
    need(send_until_disk_fills(laptop, id)[0] == 507, "all of it was taken")
    until(lambda: laptop.get("/v1/mail?folder=sent")["failed"] == 1, 30, "no first warning")
    if not CONTROL:
        laptop.json("PATCH", "/v1/mail", {"ids": [id], "read": True})

    away.start()
    until(lambda: len(away.inbox()) == 1, 120, "the text was not delivered")
    away.drain()
    until(lambda: send_draft(laptop, id)[0] == 204, 60, "the rest was not taken", 1)
    file = until(away.inbox, 120, "the file was not delivered")[0]["id"]
    away.json("POST", "/v1/collect", {"ids": [file], "rejected": "cannot open it"})
    laptop.await_state(file, "rejected")
    count = within(lambda: laptop.get("/v1/mail?folder=sent")["failed"], 5)

    switch_off_for(net, laptop, 0)
    serve(net, laptop, 3)
    switch_off_for(net, laptop, 31 * DAY)
    serve(net, laptop, 20)
    status = laptop.call("GET", f"/v1/mail/{id}")[0]
    if (count, status) != (1, 200):
        return f"after a failure that nobody saw, Sent counts {count} failed, and 31 days on the letter gives {status}"


run(test)
