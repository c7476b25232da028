"""Under 0.6.0 a stolen delegate key is rotated as the guide says, and `take-over` answers that it counts no more. The
new key later runs `attest-stopped`. After the upgrade, what the old key signs must still count for nothing.

--control: this version runs from the start.
"""

from rig.deployment import api
from rig.mixed import Mixed
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Mixed(PROGRAM if CONTROL else release("0.6"), states_voters=False)
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ", "Goma")
    for file in ("good.roster", "change.roster"):
        net.cli("roster", "export", "--dir", "HQ", file)
    net.rotate("change.roster", "--stolen-since", "good.roster")
    through = "--dir", "new-delegate", "--office", "HQ"
    need("counts no more" in net.cli("delegate", "take-over", *through, show=True).out, "the handover is not closed")
    net.cli("delegate", "attest-stopped", *through, show=True)
    need(not net.json("roster", "show", "HQ")["warnings"], "the handover is open before the upgrade")

    nodes = list(net.processes)
    for folder in nodes:
        net.stop(folder)
    net.upgrade(*nodes)
    for folder in nodes:
        net.start(folder)
    net.ready("HQ")
    net.ready("Goma")
    net.revoke_unpublished("--dir", "delegate", "Goma", "--out", "thief.roster")
    net.cli("roster", "update", "--dir", "HQ", "thief.roster", must=False, show=True)
    if within(lambda: net.office_in("north-r0", "Goma")["revoked"], 5, 0.2):
        say(api("Goma", "POST", "/v1/messages?to=HQ", b"hello"))
        return "the retired key has revoked Goma at the relays, since the upgrade opened its handover again"


run(test)
