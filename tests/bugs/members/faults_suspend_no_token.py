# Takes minutes.
"""docs/api.md lists what suspends tokens. Nothing else may, since every application at the office would stop.

An office crashes, is repaired, grows, loses each member in turn, reboots whole, and shrinks again.
"""

import shutil

from rig.group import Group
from rig.mail import deliver
from rig.program import must
from rig.verdict import run, until


def test():
    net = Group(1)
    net.ready()
    hub, field = net.offices
    app = hub.scoped("app", "--can", "read")

    def crash():
        for member in net.members:
            member.kill()

    def repair():
        hub.kill()
        must("repair", "--dir", hub.dir)

    def grow():
        for _ in range(2):
            net.add()
        net.healthy()

    def fail_over():
        for member in net.members:
            member.kill()
            next(it for it in net.members if it is not member).insist(field, f"without {member.dir}".encode())
            member.launch()
            net.healthy()

    def reboot():
        crash()
        for member in net.members:
            member.lose_memory()

    def lose_data():
        hub.kill()
        shutil.rmtree(hub.data)
        hub.launch()
        net.healthy()

    def shrink():
        for number in 3, 2:
            must("member", "remove", number, "--dir", hub.dir)
            net.members.pop()
        hub.stop()

    for step in crash, repair, grow, fail_over, reboot, lose_data, shrink, crash, repair, reboot:
        step()
        net.start()
        until(lambda: hub.try_send(field, step.__name__.encode()), 30, "no send")
        deliver(field, hub, b"the relays have answered")
        for member in net.members:
            statuses = (member.call("GET", "/v1/inbox", token=app.token)[0] for _ in iter(int, 1))
            if (status := until(lambda it=statuses: (got := next(it)) != 503 and got, 30, "no answer")) != 200:
                return f"after `{step.__name__}`, the token gets {status} at {member.dir.name}"


run(test)
