"""A channel has had unsettled mail since 0.3. Members of 0.5 take more for it, cancel some and lose power, so only
their log has that. They are upgraded. What was cancelled must stay so, and the rest must arrive once, in order.

The cut is made by putting back the databases alone. --control: they stay.
"""

import shutil
import time
from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.group import Group
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, within

DATABASE = "store.db", "store.db-wal", "commits"


def start(net, program):
    for node in net.relays + net.machines():
        node.program = program
        node.launch()

    def has_refused():
        return any(member.is_dead() for member in net.members)

    return within(lambda: has_refused() or all(it.can_send() for it in net.machines()), 120) and not has_refused()


def upgrade(net, program):
    net.down()
    return start(net, program)


def reach_05(net):
    """0.3 at times stops with an entry unapplied. 0.5 refuses that, so the folders go back and 0.3 runs once more."""
    for _ in range(12):
        net.down()
        copies = {machine: snapshot(machine) for machine in net.machines()}
        if start(net, release("0.5")):
            return True
        net.down()
        for machine, copy in copies.items():
            roll_back(machine, copy)
            shutil.rmtree(copy)
        need(start(net, release("0.3")), "0.3 does not serve again")
    return False


def test():
    net = Group(program=release("0.3"))
    hub, field = net.offices
    net.ready()

    def send(body):
        return hub.send(field, body, "&channel=cases"), body

    wanted = [send(b"of 0.3")]
    hub.await_state(wanted[0][0], "delivered")
    need(reach_05(net), "0.5 does not serve")
    # The others keep their log for one that is away.
    *living, absent = net.members
    absent.stop()
    hub.ready()
    for member in living:
        member.signal(SIGSTOP)
    time.sleep(0.5)
    files = [member.data / name for member in living for name in DATABASE]
    synced = {file: file.read_bytes() for file in files if file.exists()}
    for member in living:
        member.signal(SIGCONT)

    wanted += [send(b"delivered %d" % n) for n in range(3)]
    hub.await_state(wanted[-1][0], "delivered")
    field.stop()
    cancelled, _ = send(b"cancelled")
    wanted += [send(b"queued %d" % n) for n in range(3)]
    hub.json("DELETE", f"/v1/messages/{cancelled}")
    for member in living:
        member.kill()
    for file, content in {} if CONTROL else synced.items():
        file.write_bytes(content)

    if not upgrade(net, PROGRAM):
        return f"they do not serve: {[member.last_words() for member in net.members]}"
    wanted.append(send(b"new"))
    got = field.take(len(wanted), 45)
    if got != wanted:
        return f"{[body for _, body in got]} arrived, and the sender says {hub.fates(id for id, _ in wanted)}"
    if not within(lambda: all(hub.state(id) == "collected" for id, _ in wanted), 60):
        return f"collected mail reads {hub.fates(id for id, _ in wanted)}"
    if any(member.said("differ") for member in net.members):
        return "their databases came to differ"


run(test)
