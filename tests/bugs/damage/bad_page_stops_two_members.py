"""Of two members, one has a bad page that a keyed send reaches. The other's database is sound.
--control: three members.
"""

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Group(3 if CONTROL else 2)
    a, bad, other = net.members[0], net.members[-1], net.offices[1]
    net.ready()
    a.await_state(a.insist(other, b"first"), "delivered")
    until(lambda: bad.get("/v1/messages").get("messages"), 10, "not applied")
    bad.stop()
    zero_database(bad, root_page(bad, "keys_by_prefix"), 1024)
    bad.start()
    net.ready()
    if not within(lambda: a.try_send(other, b"second"), 150, 1):
        say(a.cli("doctor").out, bad.cli("doctor").out, bad.logged()[-1500:])
        return f"after 150 s the office still answers {a.call('GET', '/v1/inbox')}"


run(test)
