# Expected to fail: stay in an outbox of
"""A token with 1 MiB sends a bulletin just after its recipients have gone off. Each still gets a key.

--control: they stay on.
"""

import os
import time

from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within

OUTBOX_MB = 4


def test():
    net = Network(offices=7, relays=48)
    hub, *others = net.offices
    hub.restart(f"outbox_mb = {OUTBOX_MB}", f"outbox_mb_per_recipient = {OUTBOX_MB}")
    net.ready()
    news = hub.scoped("news", "--can", "send", "--outbox-mb", "1")
    for office in others:
        office.greet(hub)
    for office in [] if CONTROL else others:
        office.kill()
    news.json("POST", "/v1/bulletins", os.urandom(MIB))
    time.sleep(5)
    if not within(lambda: outbox_mib(hub) <= OUTBOX_MB, 15):
        return f"{outbox_mib(hub):.0f} MiB stay in an outbox of {OUTBOX_MB}"


run(test)
