"""New mail waits while 4,096 of a sender's queues have uncollected mail, and goes on once those are emptied
(docs/store.md).

Trigger: the recipient clears that backlog by rejecting it, as the staff page does with letters that nobody has opened.
Control: it collects the backlog.
"""

from rig.network import Network
from rig.strain import MOST_QUEUES, leave_uncollected
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Network(offices=2, relays=48)
    net.ready()
    field, hub = net.offices
    ids = leave_uncollected(field, hub, MOST_QUEUES)
    removal = {"ids": ids} | ({} if CONTROL else {"rejected": "out of date"})
    need(hub.call("POST", "/v1/collect", removal)[0] == 204, "the backlog was not removed")
    until(lambda: field.metric("outbox_messages") == 0, 90, "the sender did not hear of all that")
    id = field.send(hub, b"evacuate", "&priority=urgent")
    if within(lambda: field.state(id) == "delivered", 40):
        return None
    say("after 40 s:", field.fate(id), hub.get("/v1/status")["warnings"])
    for office in (hub, field):
        office.restart()
        office.ready()
    later = field.send(hub, b"anyone there?")
    within(lambda: field.state(id) == field.state(later) == "delivered", 30)
    say(
        "after a restart of both:",
        field.fate(id),
        field.fate(later),
        "and `doctor` exits",
        hub.cli("doctor").returncode,
    )
    return f"with an empty inbox and a free disk, an urgent note reads {field.fate(id)}"


run(test)
