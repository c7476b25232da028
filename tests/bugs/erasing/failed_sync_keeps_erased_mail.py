"""docs/copies.md: "Erased mail is so gone from every serving member within 3 s". docs/promises.md: the promises hold
when "a sync or read fails".

A message of 1 MiB is collected at an office of three members. At one of them the next sync of `bodies` fails, and the
kernel drops the zeros that it had to write. 20 s later no member that serves may still have that message's bytes.

--control: no sync fails.
"""

import os
import time
from pathlib import Path

from rig.group import Group
from rig.office import MIB
from rig.replicas import fail_sync, fit_power
from rig.verdict import CONTROL, need, run, say, until, within


def blocks(member):
    content = (member.data / "bodies").read_bytes()
    return {content[at : at + 4096] for at in range(0, len(content), 4096)} - {bytes(4096)}


def test():
    net = Group(members=3)
    hub, field = net.offices
    net.down()
    fit_power(*net.members)
    net.start()
    net.healthy()
    hub.greet(field)
    id = field.send(hub, os.urandom(MIB))
    until(lambda: all(len(blocks(member)) >= 256 for member in net.members), 60, "not every member has a copy")
    secret = blocks(hub)
    field.await_state(field.send(hub, b"later mail, which stays"), "delivered")
    field.stop()
    until(lambda: all(blocks(member) - secret for member in net.members), 60, "not every member has the later mail")
    time.sleep(1)
    if not CONTROL:
        fail_sync(hub, "bodies")
    hub.json("DELETE", f"/v1/inbox/{id}")
    until(lambda: not blocks(hub) & secret, 10, "it is not zeroed")
    hub.insist(field, b"the next note")
    need(not Path(f"{hub.dir}.undo.fail").exists(), "no sync has failed")
    within(lambda: not any(blocks(member) & secret for member in net.members), 20, 0.5)
    net.healthy()
    left = [len(blocks(member) & secret) for member in net.members]
    say("doctor exits", hub.cli("doctor").returncode, "and disk_failures_total is", hub.metric("disk_failures_total"))
    if any(left):
        return f"20 s after its collect, the serving members keep {left} of the message's {len(secret)} blocks"


run(test)
