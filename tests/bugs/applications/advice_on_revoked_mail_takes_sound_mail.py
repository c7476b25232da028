"""`recv --exec` holds back a message from a revoked key, and prints a command with which a person is to read it. That
must leave sound mail to its applications: here the successor's form, and a report on another channel.

--control: the other printed command, which discards it.
"""

import re
from pathlib import Path

from rig.deployment import Deployment, state
from rig.program import PROGRAM, spawn
from rig.verdict import CONTROL, run, until


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ", "Goma")

    def send(folder, channel, body):
        return net.cli("send", "--dir", folder, "--to", "HQ", "--channel", channel, "--wait", given=body).out.split()[0]

    send("Goma", "forms", b"doubtful")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", net.init_office("next"), "--office", "HQ")
    net.cli("roster", "update", "--dir", "next", "delegate")
    net.start("next")
    net.ready("next")
    sound = [send("next", channel, b"sound") for channel in ("forms", "dhis2")]

    importer = "recv", "--dir", "HQ", "--exec", 'cat >"$SPLITMESH_ID.imported"'
    recv = spawn([PROGRAM, *importer, "--follow", "--channel", "forms"], stderr=open("recv.log", "wb"))
    advice = until(lambda: re.search("`(recv .*?)`.*`(recv .*?)`", Path("recv.log").read_text()), 60, "no advice")
    recv.terminate()
    recv.wait(60)
    net.cli(*advice[2 if CONTROL else 1].split(), "--dir", "HQ", show=True)
    net.cli(*importer, show=True)
    if missed := [state("next", id)[0] for id in sound if not Path(f"{id}.imported").exists()]:
        return f"`{advice[1]}` took sound mail away from its application: {len(missed)} of 2, which read {missed}"


run(test)
