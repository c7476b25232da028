"""docs/members.md: with three members, "any one can be lost with its disk, and no mail is lost or repeated".

Members of 0.5 lose power, so that only their logs have some accepted mail, and are upgraded. The one that applies those
entries loses its disk before another has copied it. The cut is made by putting back the databases alone.

--control: it is only killed.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.group import Group
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run, until, within


def test():
    old = release("0.5")
    net = Group(program=old)
    hub, field = net.offices
    for node in net.relays + net.machines():
        node.program = old
    until(lambda: all(member.serves() for member in net.members), 90, "0.5 does not serve")
    hub.ready()
    field.stop()
    for member in net.members:
        member.signal(SIGSTOP)
    time.sleep(0.5)
    files = [member.data / name for member in net.members for name in ("store.db", "store.db-wal", "commits")]
    synced = {file: file.read_bytes() for file in files if file.exists()}
    # The others keep their log for one that is away.
    for member in net.members[:2]:
        member.signal(SIGCONT)
    mail = [(hub.insist(field, body), body) for body in (b"note %d" % n for n in range(20))]
    for member in net.members:
        member.kill()
    for file, content in synced.items():
        file.write_bytes(content)

    net.down()
    for node in net.relays + net.machines():
        node.program = PROGRAM
        node.launch()
    replaying = until(lambda: [it for it in net.members if it.said("applying the end")], 60, "no replay", 0.002)[0]
    if CONTROL:
        replaying.kill()
        replaying.launch()
    else:
        replaying.wipe()
    if not within(lambda: all(member.serves() for member in net.members), 90):
        return f"they do not serve: {[member.last_words() for member in net.members]}"
    if unknown := [id for id, _ in mail if hub.call("GET", f"/v1/messages/{id}")[0] == 404]:
        return f"{len(unknown)} accepted notes give 404"
    if (got := field.take(len(mail), 90)) != mail:
        return f"the recipient got {got}"


run(test)
