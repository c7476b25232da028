"""All members lose power under load, which tears the first block that each was changing in `store.db-wal` and in
`redo`. They must come back unaided, with sound databases and all accepted mail.

--control: those blocks keep their old bytes.
"""

import json
import os
import signal
import threading
import time

from rig.disks import PAGE
from rig.keeping import LOGS
from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, need, run, until, within


def test():
    hub, away = Network(offices=2, relays=48, members=3).offices
    members, accepted, torn = hub.members, [], []
    away.stop()
    for it in members:
        it.stop()
    disks = [Disk(it.dir) for it in members]

    def starts():
        for it, disk in zip(members, disks, strict=True):
            it.launch(**disk.env(slow_ms=10))
        return within(lambda: all(it.serves() for it in members), 60)

    def notes(member):
        while (reply := member.call("POST", f"/v1/messages?to={away.name}", os.urandom(200)))[0]:
            if reply[0] == 202:
                accepted.append(json.loads(reply[1])["id"])
            # With more, the last commit that a sync covers is seldom one that it counts.
            time.sleep(0.03)

    def content(name, synced, written):
        changed = (at for at in range(0, len(synced), PAGE) if synced[at : at + PAGE] != written[at : at + PAGE])
        if name not in LOGS or CONTROL or (at := next(changed, None)) is None:
            return synced
        torn.append(name)
        return synced[:at] + bytes(PAGE) + synced[at + PAGE :]

    def counts():
        return [(it.data / "commits").stat().st_mtime_ns for it in members]

    need(starts(), "the members do not serve")
    for cut in range(8):
        hub.ready()
        sender = threading.Thread(target=notes, args=(members[cut % 3],))
        sender.start()
        for _ in range(2):
            before = counts()
            until(lambda was=before: all(a != b for a, b in zip(counts(), was, strict=True)), 60, "no sync", 0.01)
            goal = len(accepted) + 2
            until(lambda goal=goal: len(accepted) >= goal, 60, "no mail is accepted", 0.01)
        for it in members:
            it.signal(signal.SIGKILL)
        for it in members:
            it.kill()
        sender.join()
        for disk in disks:
            disk.cut(names=True, content=content)
        serves = starts()
        if damaged := sum(bool(it.said("damaged")) for it in members):
            return f"after cut {cut + 1}, {damaged} members find their databases damaged"
        if not serves:
            return f"after cut {cut + 1} the office stays down: {hub.last_words()}"
    need(CONTROL or torn, "no block was torn")
    hub.ready()
    if lost := [id for id in accepted if hub.call("GET", f"/v1/messages/{id}")[0] == 404]:
        return f"{len(lost)} accepted messages are gone, such as {lost[0]}"


run(test)
