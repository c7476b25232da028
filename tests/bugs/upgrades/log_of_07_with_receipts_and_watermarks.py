"""Members of 0.7 lose power with only their log to show that mail came in 70 channels, and that their own has arrived.
They are upgraded, and one applies that log. The sender has not restarted, and goes on in its first channel. Nothing may
come again or change its state, and no member may find that its database differs.

The cut is made by putting back the databases alone. --control: they stay.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.group import Group
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, until, within

DATABASE = "store.db", "store.db-wal", "commits"


def test():
    net = Group(program=release("0.7"))
    (hub, field), (*present, absent) = net.offices, net.members
    net.ready()

    def pass_mail(channels):
        for channel in channels:
            id = field.send(hub, b"note", f"&channel={channel}")
            if [it for it, _ in hub.take(1, 60)] != [id]:
                return False
            field.await_state(id, "collected")
        return True

    until(lambda: all(it.get("/v1/status")["group"]["failures_to_spare"] for it in net.members), 90, "none can fail")
    need(pass_mail(["first"]), "no first contact")
    # The others keep their log for one that is away.
    absent.stop()
    hub.ready()
    for member in present:
        member.signal(SIGSTOP)
    time.sleep(0.2)
    synced = {file: file.read_bytes() for it in present for name in DATABASE if (file := it.data / name).exists()}
    for member in present:
        member.signal(SIGCONT)
    own = [hub.insist(field, b"%d" % n) for n in range(2)]
    hub.await_state(own[1], "delivered")
    field.collect(own[0])
    hub.await_state(own[0], "collected")
    need(pass_mail(["first", *(f"other-{n}" for n in range(70)), "first"]), "mail does not arrive")
    field.signal(SIGSTOP)
    for member in present:
        member.kill()
    for file, content in {} if CONTROL else synced.items():
        file.write_bytes(content)

    for member in net.members:
        member.launch(PROGRAM)
    if not within(lambda: all(member.serves() for member in net.members), 90):
        return f"they do not serve: {[member.last_words() for member in net.members]}"
    need(CONTROL or any(member.said("applying the end") for member in net.members), "no log was applied")
    if (found := ([hub.state(id) for id in own], hub.inbox())) != (["collected", "delivered"], []):
        return f"their own mail and their inbox are {found}"
    field.signal(SIGCONT)
    if not pass_mail(["first", "other-0", "first"]):
        return "later mail is missing, or earlier mail has come again"
    net.healthy()
    if alarmed := [member.dir.name for member in net.members if member.said("differ")]:
        return f"{alarmed} said that the databases differ"


run(test)
