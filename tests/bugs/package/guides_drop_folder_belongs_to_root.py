"""docs/applications.md: the printed commands for `splitmesh-folder@` give a working drop folder.

Trigger: they are pasted as one block, or run by a script. The control waits 2 s after the first.
"""

from rig.debian import Machine, network, package
from rig.verdict import CONTROL, need, run, within

PRINTED = """
systemctl enable --now splitmesh-folder@office
{pause}
usermod -aG splitmesh-folder importer
install -d -m 2770 -g splitmesh-folder /var/spool/splitmesh/office/out/hq
"""


def test():
    net = network("hq")
    with Machine() as machine:
        machine.install(package())
        machine.enrol("Goma")
        need(machine.serves(), "the office did not start")
        machine.sh("useradd importer")
        machine.sh("set -e" + PRINTED.format(pause="sleep 2" * CONTROL))
        machine.sh("echo stock >/var/spool/splitmesh/office/out/hq/stock.csv")
        if not within(lambda: net.recv("hq"), 30, 0.5):
            machine.sh("ls -ld /var/spool/splitmesh/office{,/out}", show=True)
            said = [
                it for it in machine.journal("splitmesh-folder@office").splitlines() if it.startswith("splitmesh: ")
            ]
            return f"a dropped file has not arrived after 30 s: {said[-1:]}"


run(test)
