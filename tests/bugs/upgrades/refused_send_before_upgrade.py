"""Members of 0.5 refuse the first piece of a file, since the rest would not fit their outbox. They accept two more
messages, lose power, and are upgraded as the guide says. Those must keep their ids, and the piece must stay refused.

The cut is made by putting back the databases alone. --control: no piece is sent.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.group import Group, upgrade
from rig.office import MIB
from rig.program import release
from rig.verdict import CONTROL, need, run

PIECE = f"application/vnd.splitmesh.piece; file=7; index=0; size={400 * MIB}"


def test():
    old = release("0.5")
    net = Group(program=old)
    hub, field = net.offices
    field.stop()
    for member in net.members:
        member.stop()
        member.configure("outbox_mb = 1000")
    for member in net.members:
        member.launch(old)
    hub.ready()
    # The others keep their log for one that is away.
    *living, absent = net.members
    absent.stop()
    sent = [hub.insist(field, b"before")]
    for member in living:
        member.signal(SIGSTOP)
    time.sleep(0.5)
    files = [member.data / name for member in living for name in ("store.db", "store.db-wal")]
    synced = {file: file.read_bytes() for file in files}
    for member in living:
        member.signal(SIGCONT)
    if not CONTROL:
        answer = hub.call("POST", f"/v1/messages?to={field}", bytes(4 * MIB), timeout=60, Content_Type=PIECE)
        need(answer[0] == 507, f"the piece got {answer}")
    bodies = b"pay Ann", b"pay Bob"
    sent += [hub.insist(field, body) for body in bodies]
    for member in living:
        member.kill()
    for file, content in synced.items():
        file.write_bytes(content)

    if not upgrade(net.members, old):
        return f"they do not serve: {[member.last_words() for member in net.members]}"
    if (again := [hub.insist(field, body) for body in bodies]) != sent[1:]:
        return f"mail that was accepted as {sent[1:]} is now {again}"
    if (listed := [message["id"] for message in hub.get("/v1/messages")["messages"]]) != sent:
        return f"{sent} were accepted, and it lists {listed}"


run(test)
