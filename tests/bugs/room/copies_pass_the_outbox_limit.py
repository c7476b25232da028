# Expected to fail at times: sealing stopped, but late
"""A bulletin's sealed copies wait for a mailbox that is down. They must not fill the outbox, and all must be held
once it is back.

--control: the mailbox stays up.
"""

import os

from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within

OUTBOX_MB = 6


def test():
    net = Network(offices=10, relays=120)
    net.ready()
    hub, box, *away = net.offices
    for office in away:
        office.restart(f'mailbox = "{box}"')
    for office in away:
        office.greet(hub)
        office.stop()
    if not CONTROL:
        box.stop()
    hub.restart(f"outbox_mb = {OUTBOX_MB}", f"outbox_mb_per_recipient = {OUTBOX_MB}")
    hub.ready()
    news = hub.scoped("news", "--can", "send", "--outbox-mb", "1")
    news.json("POST", "/v1/bulletins", os.urandom(MIB))
    ids = [it["id"] for it in news.get("/v1/messages")["messages"] if it["to"] != box.name]
    if within(lambda: outbox_mib(hub) > OUTBOX_MB, 20):
        has_sealed_all = within(lambda: outbox_mib(hub) > len(away) + 0.5, 20)
        words = f"a token of 1 MiB has put {outbox_mib(hub):.0f} MiB in an outbox of {OUTBOX_MB}"
        return words if has_sealed_all else f"sealing stopped, but late: {words}"
    if not CONTROL:
        box.start()
    if len(ids) != len(away) or not within(lambda: all(hub.state(id) == "held" for id in ids), 180, 1):
        return f"the bulletin is not held for all: {hub.fates(ids)}"


run(test)
