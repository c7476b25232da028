"""As office_misses_two_rotations_of_06, but the key in force runs `take-over` again, as the changelog says.

--control: nothing is upgraded.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, need, run, until


def test():
    net = Mixed(release("0.6"), states_voters=False)
    net.found(each=3)
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    net.run("HQ", "Goma")
    net.cli("roster", "export", "--dir", "HQ", "first.roster")
    net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", "HQ")
    until(lambda: net.office_in("Goma", "Bunia")["revoked"], 60, "Goma lacks the revocation", 0.2)
    net.stop("Goma")
    net.rotate("first.roster")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ", "--bring-back", "Bunia")
    need(not net.office_in("HQ", "Bunia")["revoked"], "Bunia is not back")
    net.cli("roster", "export", "--dir", "HQ", "second.roster")
    net.rotate("second.roster", folder="third-delegate")
    net.cli("delegate", "take-over", "--dir", "third-delegate", "--office", "HQ", show=True)

    nodes = list(net.processes)
    for folder in nodes:
        net.stop(folder)
    if not CONTROL:
        net.upgrade(*nodes, "Goma")
    for folder in nodes:
        net.start(folder)
    net.ready("HQ")
    if not CONTROL:
        net.upgrade("third-delegate")
    net.cli("delegate", "take-over", "--dir", "third-delegate", "--office", "HQ", show=True)
    net.start("Goma")
    until(lambda: net.status("Goma").get("links_up"), 60, "Goma reaches no relay", 0.2)
    if not net.arrives("Goma", "HQ", 45):
        need(net.office_in("Goma", "Bunia")["revoked"], "the mail waits for another reason")
        return "Goma keeps a revocation that the new key has dropped, and all its mail waits"


run(test)
