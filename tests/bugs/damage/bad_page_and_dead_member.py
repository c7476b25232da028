"""Of three members, one is gone for good, and another has a bad page that a keyed send reaches. The operator replaces
the dead one. --control: no bad page."""

import time

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Group()
    (a, bad, dead), other = net.members, net.offices[1]
    net.ready()
    a.await_state(a.insist(other, b"first"), "delivered")
    until(lambda: bad.get("/v1/messages").get("messages"), 10, "not applied")
    bad.stop()
    at = root_page(bad, "keys_by_prefix")
    CONTROL or zero_database(bad, at, 1024)
    bad.start()
    net.ready()
    other.stop()
    dead.kill()
    time.sleep(3)
    say(a.try_send(other, b"second"))
    time.sleep(25)
    new = a.at(net.home / "new", "127.0.0.1:8000")
    done = a.cli("member replace", "3", "--out", new.dir, "--api", new.address, show=True, timeout=200)
    if done.returncode == 0:
        new.launch()
    if not within(lambda: a.try_send(other, b"second"), 60, 1):
        say(a.cli("member list").out, new.last_words())
        return f"the office still answers {a.call('GET', '/v1/inbox')}"


run(test)
