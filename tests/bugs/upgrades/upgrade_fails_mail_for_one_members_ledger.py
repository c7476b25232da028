"""docs/store.md: "A member copies another's database rather than lose a row", and "Three members go on without losing
anything". docs/members.md: any one member "can be lost with its disk, and nothing that was accepted ... is lost".

Three members of 0.5 have five notes that have been split into shares, for an office that has just gone off. They are
stopped with SIGTERM. At one member, one bit of a ledger's row has flipped. They are upgraded. All notes must arrive.
It is tried from the same folders with the bit at each member in turn.

--control: no bit flips.
"""

import shutil
import time

from rig.disks import copy_folder
from rig.group import Group
from rig.holdings import split_for_a_paused_office
from rig.office import digest
from rig.program import PROGRAM, release
from rig.replicas import flip_row
from rig.verdict import CONTROL, run, say, until
from rig.zones import await_spread


def test():
    net = Group(program=release("0.5"))
    hub, field = net.offices
    until(lambda: all(it.get("/v1/status")["group"]["failures_to_spare"] for it in net.members), 90, "none can fail")
    await_spread(net)
    field.greet(hub)
    notes = until(lambda: split_for_a_paused_office(hub, field, is_earlier_release=True), 120, "nothing is split")
    sent = {id: digest(body) for id, body in notes.items()}
    field.kill()
    for member in net.members:
        time.sleep(0.7)
        member.stop()
    net.down()
    # It brings the first voters, which every try needs.
    net.relays[0].launch(PROGRAM)
    net.relays[0].kill()
    nodes = net.relays + net.machines()
    for node in nodes:
        copy_folder(node.dir, f"{node.dir}.saved")
    for damaged in reversed(net.members):
        if not CONTROL:
            flip_row(damaged, "SELECT row FROM ledgers ORDER BY number DESC LIMIT 1")
        for node in net.relays + net.members:
            node.launch(PROGRAM)
        until(lambda: all(member.serves() for member in net.members), 90, "the members do not serve")
        missing = net.deliver(field, sent, 30)
        say(f"with the bit at {damaged.dir.name}, these never arrive:", missing, hub.fates(sent))
        if missing:
            return f"with one flipped bit at {damaged.dir.name}, accepted notes never arrive: {missing}"
        for node in nodes:
            node.kill()
            shutil.rmtree(node.dir)
            copy_folder(f"{node.dir}.saved", node.dir)


run(test)
