"""A drop folder with no CAP_LEASE does not send half of a file that another user still has open."""

import os

from rig.network import Network
from rig.program import spawn
from rig.verdict import run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    (a, b), folder, log = net.offices, net.home / "drop", net.home / "folder.log"
    path = folder / "out" / b.name / "export.csv"
    path.parent.mkdir(parents=True)
    writer = open(path, "wb", buffering=0)
    os.fchown(writer.fileno(), 65534, 65534)
    writer.write(b"first ")
    powerless = ["setpriv", "--bounding-set=-lease", "--inh-caps=-lease"]
    spawn([*powerless, *a.command("folder", folder)], stderr=log.open("wb"))
    until(lambda: "export.csv waits" in log.read_text(), 120, "the folder has not looked at the file")
    if got := b.take(1, 65):
        return f"{got[0][1]} was sent of a file that is still open"
    if "CAP_LEASE" not in log.read_text():
        return f"it does not say what to do: {log.read_text()}"
    writer.write(b"second")
    writer.close()
    os.chown(path, os.getuid(), os.getgid())
    if (got := [body for _, body in b.take(1, 120)]) != [b"first second"]:
        return f"once the file was its own, the folder sent {got}"
    if not within((folder / "sent" / path.name).exists, 120):
        return "it did not move to `sent`"


run(test)
