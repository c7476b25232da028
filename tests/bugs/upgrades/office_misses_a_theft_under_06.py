"""Under 0.6.0, Goma hears of Bunia's revocation, and goes off. The delegate's key is rotated with `--stolen-since` a
roster from before that. The new key takes over, and gives Bunia a successor. All are upgraded. When Goma returns, its
mail must arrive with nobody's help.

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
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", "HQ")
    until(lambda: net.office_in("Goma", "Bunia")["revoked"], 60, "Goma lacks the revocation", 0.2)
    net.stop("Goma")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster")
    through = "--dir", "new-delegate", "--office", "HQ"
    net.cli("delegate", "take-over", *through)
    net.cli("delegate", "succeed", *through, "Bunia", "--key", net.init_office("successor"))

    nodes = list(net.processes)
    for folder in nodes:
        net.stop(folder)
    if not CONTROL:
        net.upgrade(*nodes, "Goma")
    for folder in (*nodes, "Goma"):
        net.start(folder)
    until(lambda: net.status("Goma").get("links_up"), 60, "Goma reaches no relay", 0.2)
    if not net.arrives("Goma", "HQ", 45):
        need(net.office_in("Goma", "Bunia")["revoked"], "the mail waits for another reason")
        return "Goma takes the successor for revoked, and all its mail waits"


run(test)
