"""One of three members is down. Another cannot read one page of its database for 25 s, while a client sends. The page
then reads again, and the two must go on. --control: the error lasts 10 s."""

import os
import time

from rig.disks import bad_sector, root_page
from rig.group import Group
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    (a, bad, dead), other = net.members, net.offices[1]
    net.ready()
    a.await_state(a.insist(other, b"first"), "delivered")
    until(lambda: bad.get("/v1/messages").get("messages"), 10, "not applied")
    bad.stop()
    env, flag = bad_sector(bad, root_page(bad, "keys_by_prefix"), "store.db")
    bad.start(**env)
    net.healthy()
    dead.kill()
    flag.touch()

    def has_met_it():
        a.call("POST", f"/v1/messages?to={other}", b"x", Idempotency_Key=os.urandom(8).hex(), timeout=1)
        return bad.said("cannot use the disk")

    until(has_met_it, 180, "the page was never read", 0)
    time.sleep(10 if CONTROL else 25)
    flag.unlink()
    if not within(lambda: a.try_send(other, b"second"), 90, 1):
        return f"90 s after the disk works again the office answers {a.call('GET', '/v1/inbox')}"


run(test)
