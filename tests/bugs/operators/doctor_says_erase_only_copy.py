"""The disks of three members go back to a snapshot from before a fourth was added. The fourth has the only copy of
later mail. docs/members.md says "Erase nothing". Once it is stopped, its `doctor` says that it has been removed,
and "Erase the folder".

--control: the snapshot is from after the fourth was added.
"""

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
    members, fourth = hub.members, hub.at(net.home / "fourth", "127.0.0.1:7804")
    away.stop()

    def add():
        must(
            "member",
            "add",
            "--dir",
            hub.dir,
            "--address",
            "127.0.0.1:7704",
            "--api",
            "127.0.0.1:7804",
            "--out",
            fourth.dir,
        )
        fourth.start()
        time.sleep(2)

    def restart(meanwhile):
        for it in members:
            it.kill()
        for it in members:
            meanwhile(it.dir)
        for it in members:
            it.launch()

    if CONTROL:
        add()
    restart(lambda folder: copy_folder(folder, f"{folder}.snapshot"))
    until(lambda: all(it.serves() for it in members + [fourth] * CONTROL), 40, "the group does not serve")
    if not CONTROL:
        add()
    sent = [fourth.send(away, os.urandom(3000)) for _ in range(20)]
    time.sleep(1)
    fourth.kill()
    restart(lambda folder: (shutil.rmtree(folder), os.rename(f"{folder}.snapshot", folder)))
    if not CONTROL:
        until(hub.serves, 40, "the group does not serve")
    process = fourth.launch()
    within(lambda: process.poll() is not None, 8)
    print("member 4:", process.poll(), fourth.last_words())
    print("known at the others:", sum(bool(hub.state(id)) for id in sent), "of", len(sent))
    fourth.stop()
    said = cli("doctor", "--dir", fourth.dir).out
    print(*said.splitlines()[-3:], sep="\n")
    if not (fourth.data / "bodies").exists():
        return "the member that held the only copy has erased it"
    if "Erase the folder" in said:
        return "doctor tells the operator to erase the folder that has the only copy of 20 accepted messages"


run(test)
