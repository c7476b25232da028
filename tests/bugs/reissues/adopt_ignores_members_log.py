"""`key adopt` of the data of a lone member, after a power cut, drops the mail that only the members' log held. It also
leaves that log, under the former key, in the successor's folder.

An office of three has gone down to one member. It loses power under load. Its successor takes over its `data`.
--control: the former office is started once, and stopped, before its data is taken over.
"""

import json
import os
import shutil
import threading
import time

from rig.network import Network
from rig.power import Disk
from rig.program import cli, must
from rig.verdict import CONTROL, need, run


def test():
    net = Network(members=3)
    hub, away, observer = net.offices
    hub.ready()
    away.stop()
    for member in (3, 2):
        must("member", "remove", member, "--dir", hub.dir)
    hub.stop()
    disk = Disk(hub.dir)
    hub.start(**disk.env())
    accepted = []

    def send_on():
        while id := hub.try_send(away, os.urandom(100)):
            accepted.append(id)
            time.sleep(0.01)

    sender = threading.Thread(target=send_on)
    sender.start()
    time.sleep(3.3)
    hub.kill()
    sender.join()
    disk.cut(names=True)
    if CONTROL:
        hub.start()
        hub.stop()
    recovery, delegate, successor = net.home / "recovery", net.keys / "delegate", hub.at(net.home / "successor")
    recovery.write_text(must("key", "recovery", "--dir", hub.dir))
    key = json.loads(must("init", "office", "--dir", successor.dir, "--json"))["key"]
    must("delegate", "succeed", "--dir", delegate, hub.name, "--key", key, "--office", observer.dir)
    must("roster", "update", "--dir", successor.dir, delegate)
    shutil.copy(hub.dir / "settings.toml", successor.dir)
    shutil.rmtree(successor.data)
    successor.token = (successor.dir / "token").read_text().strip()
    (hub.data).rename(successor.data)
    adopt = ("key", "adopt", "--dir", successor.dir, "--recovery-key", recovery)
    if (refusal := cli(*adopt)).returncode:
        need(not CONTROL and "start that member once" in refusal.err, refusal.err)
        successor.data.rename(hub.data)
        hub.start()
        hub.stop()
        hub.data.rename(successor.data)
        must(*adopt)
    if (successor.data / "group").exists():
        return "the members' log stays in the successor's folder"
    successor.start()
    lost = [id for id in accepted if successor.call("GET", f"/v1/messages/{id}")[0] == 404]
    need(len(accepted) >= 10, "too little was accepted")
    return (
        lost and f"{len(lost)} of {len(accepted)} accepted messages give 404 at the successor, though its disk had them"
    )


run(test)
