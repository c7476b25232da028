"""Three voters go back to a snapshot with mail that the fourth member lacks. That one exits, and once said: "Stop every
member, move `data` aside on those whose disks were old, and start them all". That is followed to the letter.

Mail from before the snapshot was whole on those disks, and the office was serving it. --control: the advice is not
followed.
"""

import collections
import os
import shutil
import time

from rig.disks import copy_folder
from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2, members=3)
    hub, away = net.offices
    voters, fourth = hub.members, hub.at(net.home / "fourth", "127.0.0.1:7804")
    away.stop()
    must(
        "member", "add", "--dir", hub.dir, "--address", "127.0.0.1:7704", "--api", "127.0.0.1:7804", "--out", fourth.dir
    )
    fourth.start()
    time.sleep(2)

    def send():
        return {member.send(away, body): body for member in [*voters, fourth] * 10 for body in [os.urandom(3000)]}

    def restart(members, meanwhile):
        for it in members:
            it.kill()
        for it in members:
            meanwhile(it.dir)
        for it in members:
            it.launch()

    def fork(folder):
        """The voters would otherwise copy the fourth, whose history would hold all of theirs."""
        os.rename(folder, f"{folder}.snapshot")
        os.rename(f"{folder}.earlier", folder)

    restart([*voters, fourth], lambda folder: copy_folder(folder, f"{folder}.earlier"))
    until(lambda: all(it.serves() for it in [*voters, fourth]), 40, "the group does not serve")
    time.sleep(3)
    before = send()
    restart([*voters, fourth], fork)
    until(lambda: all(it.serves() for it in [*voters, fourth]), 40, "the group does not serve")
    time.sleep(3)
    after = send()
    time.sleep(1)
    fourth.kill()
    restart(voters, lambda folder: (shutil.rmtree(folder), os.rename(f"{folder}.snapshot", folder)))
    process = fourth.launch()
    until(lambda: process.poll() is not None and hub.serves(), 30, "member 4 did not exit")
    print(advice := fourth.last_words())
    if not CONTROL and "move `data` aside on those whose disks were old" in advice:
        restart(voters, lambda folder: (folder / "data").rename(folder / "data.old"))
        fourth.launch()
    if not within(hub.serves, 60):
        print(cli("member", "list", "--dir", hub.dir).out, *(it.last_words() for it in [*voters, fourth]), sep="\n")
        return "the office was serving; after the advice was followed, it does not serve again"
    away.start()
    within(lambda: all(hub.state(id) in ("delivered", "failed") for id in before), 40, 1)
    for name, sent in ("before", before), ("after", after):
        print(
            name,
            "the snapshot:",
            collections.Counter((it.get("state"), it.get("reason")) for it in map(hub.message, sent)),
        )
    lost = [id for id, body in before.items() if away.call("GET", f"/v1/inbox/{id}")[1] != body]
    return lost and f"{len(lost)} of {len(before)} messages from before the snapshot never arrive"


run(test)
