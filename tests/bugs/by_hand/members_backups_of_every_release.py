"""docs/members.md, backups. What a member of each release backed up is restored by this version, as one machine.
It must have the history and the inbox, and the queued mail must arrive. It needs only time, and is one of the sweeps.

--control: this version made them.
"""

import os
import shutil

from rig.group import Group
from rig.office import MIB, digest
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, say, until, within

RELEASES = [release("0.3"), release("0.4"), release("0.5"), release("0.6"), release("0.7")]
SIZES = [20, 5000, 300_000, 2 * MIB]


def what_is_lost(old):
    net = Group(offices=3, program=old)
    until(lambda: all(member.serves() for member in net.members), 90, "the members do not serve")
    (hub, field, away), backup = net.offices, net.home / "backup"
    away.stop()
    collected = [hub.insist(field, os.urandom(size)) for size in SIZES]
    need(len(field.take(len(SIZES), 60)) == len(SIZES), "not delivered")
    until(lambda: hub.fates(collected) == {("collected", None): len(SIZES)}, 60, "not collected")
    received = {field.insist(hub, body): body for body in map(os.urandom, SIZES)}
    until(lambda: field.fates(received) == {("delivered", None): len(SIZES)}, 60, "not received")
    queued = {hub.insist(away, body): digest(body) for body in map(os.urandom, SIZES)}
    need(hub.cli("backup", "--out", backup, program=old).returncode == 0, "no backup")
    net.down()

    for node in net.relays + net.machines():
        node.program = PROGRAM
    for member in net.members:
        shutil.rmtree(member.data)
    if (restored := hub.cli("restore", backup, "--yes")).returncode != 0:
        return f"the backup: {restored.err}"
    net.members[:] = [hub]
    for node in [*net.relays, hub]:
        node.launch()
    if not within(hub.serves, 90):
        return f"the restored store: {hub.last_words()}"
    # Their sender is off, so none can have been fetched again.
    if any(hub.call("GET", f"/v1/inbox/{id}") != (200, body) for id, body in received.items()):
        return "the inbox"
    if hub.fates(collected) != {("collected", None): len(SIZES)}:
        return f"the history, which reads {hub.fates(collected)}"
    if missing := net.deliver(away, queued, 120):
        return f"queued mail, which reads {missing}"
    net.down()


def test():
    for old in [PROGRAM] if CONTROL else RELEASES:
        if lost := what_is_lost(old):
            return f"from a member of {old}, this does not open: {lost}"
        say(old, "whole")


run(test)
