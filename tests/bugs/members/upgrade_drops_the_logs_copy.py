"""The upgrade drops the log of 0.3, so accepted mail that only one member had applied has a single copy (P97, P142).

Three members of 0.3 are stopped one after another while mail is being sent at member 3 (member 2 with SIGKILL, the
others with SIGTERM). They are upgraded, and member 3's disk does not come back.

--control starts 0.3 again in place of the new version, with the same lost disk.
"""

import os
import shutil
import threading
import time

from rig.group import Group
from rig.program import release
from rig.verdict import CONTROL, need, run, say, until


def test():
    return next(filter(None, (attempt() for _ in range(4))), None)


def attempt():
    released = release("0.3")
    net = Group(program=released)
    first, second, third = net.members
    net.offices[1].stop()
    accepted, stop = [], threading.Event()

    def notes():
        while not stop.wait(0.001):
            accepted.extend(filter(None, [third.try_send("office-2", os.urandom(100))]))

    first.stop()
    time.sleep(1)
    senders = [threading.Thread(target=notes, daemon=True) for _ in range(8)]
    for it in senders:
        it.start()
    time.sleep(0.5)
    second.kill()
    stop.set()
    third.stop()
    for it in senders:
        it.join()
    shutil.rmtree(third.data)
    for member in net.members:
        member.launch(released if CONTROL else None)
    until(lambda: second.is_dead() or all(member.serves() for member in net.members), 60, "the members do not start")
    if second.is_dead():
        need(second.said("only version 0.3 can apply"), second.last_words())
        # As docs/members.md says.
        for upgraded in first, third:
            upgraded.stop()
            upgraded.data.rename(upgraded.dir / "data.aside")
        for member in net.members:
            member.launch(released)
    until(lambda: all(member.serves() for member in net.members), 60, "the members do not serve")
    unknown = [id for id in accepted if first.call("GET", f"/v1/messages/{id}")[0] == 404]
    say(len(unknown), "of", len(accepted), "accepted messages are unknown")
    if unknown:
        return f"one lost disk in the upgrade lost {len(unknown)} accepted messages, with no failure reported"
    net.down()


run(test)
