"""Members of 0.5 lose power with their databases at three different places, and are upgraded. The one that applies the
end of the log passes the place of another, and comes to another digest there, since the versions differ. That other
must not say that the databases differ.

The cut is made by putting back the databases alone. --control: two go back to the same place.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.group import Group
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, within

DATABASE = "store.db", "store.db-wal", "commits"


def test():
    net = Group(program=release("0.5"))
    hub, field = net.offices
    first, second, absent = net.members
    hub.ready()
    field.stop()
    # The others keep their log for one that is away.
    absent.stop()
    hub.ready()
    sent, synced = [], {}
    for members in [[first, second]] if CONTROL else [[first], [second]]:
        for member in members:
            member.signal(SIGSTOP)
        time.sleep(0.2)
        files = [member.data / name for member in members for name in DATABASE]
        synced |= {file: file.read_bytes() for file in files if file.exists()}
        for member in members:
            member.signal(SIGCONT)
        sent += [hub.insist(field, b"%d" % n) for n in range(len(sent), len(sent) + 20)]
    for member in first, second:
        member.kill()
    for file, content in synced.items():
        file.write_bytes(content)

    net.down()
    for node in net.relays + net.machines():
        node.launch(PROGRAM)
    if not within(lambda: all(member.serves() for member in net.members), 90):
        return f"they do not serve: {[member.last_words() for member in net.members]}"
    need(any(member.said("applying the end") for member in net.members), "no log was applied")
    if (got := [id for id, _ in field.take(len(sent), 90)]) != sent:
        return f"{len(got)} of {len(sent)} messages arrived"
    if alarmed := [member.dir.name for member in net.members if member.said("differ")]:
        return f"{alarmed} said that the databases differ"


run(test)
