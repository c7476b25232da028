"""Members of 0.4 and of 0.5 lose power, so each database is behind what was confirmed, and only the log has the rest:
mail that was accepted, keyed, delivered, collected, cancelled, held and claimed, and a draft. They are upgraded
without another start, and the first starts are killed. Nothing may be refused, lost or repeated.

The cut is made by putting back the databases alone. --control: they stay.
"""

import random
import time
from signal import SIGCONT, SIGSTOP

from rig.group import Group
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run, within

DATABASE = "store.db", "store.db-wal", "commits"


def what_is_wrong(old):
    net = Group(offices=4, program=old)
    hub, field, away, mailbox = net.offices
    for node in net.relays + net.machines():
        node.program = old
    away.use_mailbox(mailbox, hub)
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

    taken = [hub.insist(field, b"taken %d" % n) for n in range(20)]
    field.take(20, 60)
    hub.await_collected(taken)
    received = [field.send(hub, b"received %d" % n) for n in range(20)]
    field.await_state(received[-1], "delivered")
    hub.json("POST", "/v1/inbox/claim?limit=5&lease_s=3600")
    hub.json("POST", "/v1/collect", {"ids": received[:5]})
    held = hub.insist(away, b"held")
    hub.await_state(held, "held")
    hub.draft(field, "0" * 32, "a draft")
    field.stop()
    queued = [hub.insist(field, b"queued %d" % n) for n in range(20)]
    hub.call("DELETE", f"/v1/messages/{queued[3]}")
    for member in living:
        member.kill()
    for file, content in {} if CONTROL else synced.items():
        file.write_bytes(content)

    net.down()
    for node in net.relays + net.machines():
        node.program = PROGRAM
    for member in net.members:
        member.launch()
    within(lambda: any(member.said("upgrading the store") for member in net.members), 60, 0.005)
    time.sleep(random.uniform(0, 0.3))
    for member in net.members:
        member.kill()
    for node in net.relays + net.machines():
        node.launch()
    if not within(lambda: all(member.serves() for member in net.members), 90):
        return f"they do not serve: {[member.last_words() for member in net.members]}"

    for member in net.members:
        if (fates := member.fates(taken)) != {("collected", None): 20}:
            return f"collected mail reads {fates}"
        if member.insist(field, b"queued 7") != queued[7]:
            return "a repeat was sent again"
        if "a draft" not in member.call("GET", f"/v1/mail/{'0' * 32}")[1].decode():
            return "the draft is gone"
    wanted = (
        (hub, [(id, b"received %d" % n) for n, id in enumerate(received)][5:]),
        (field, [(id, b"queued %d" % n) for n, id in enumerate(queued) if n != 3]),
        (away, [(held, b"held")]),
    )
    for office, mail in wanted:
        if (got := office.take(len(mail), 90)) != mail:
            return f"{office} got {got}"
    if any(member.said("differ") for member in net.members):
        return "their databases came to differ"
    net.down()


def test():
    for old in release("0.5"), release("0.4"):
        if wrong := what_is_wrong(old):
            return f"after {old}, {wrong}"


run(test)
