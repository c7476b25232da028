"""`delegate revoke` exits 5 unless the revocation is published.

A network of 0.6 has upgraded only its delegate's machine. Three of four operators are stopped. A revocation is not
published through one office, and is repeated through another that has heard of it by a link.

--control: the delegate's machine is not upgraded.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, run, until


def test():
    net = Mixed(release("0.6"), states_voters=False)
    net.found(("north", "south", "east", "west"), each=3)
    for folder in "HQ", "Bunia", "Goma":
        net.enrol(folder)
    net.run("HQ", "Bunia")
    until(lambda: net.status("Bunia").get("roster_published"), 60, "Bunia's roster is not published")
    for relay in set(net.all_relays()) - set(net.relays["north"]):
        net.stop(relay)
    if not CONTROL:
        net.upgrade("delegate")
    revoke = "delegate", "revoke", "--dir", "delegate", "Goma", "--office"
    net.cli(*revoke, "HQ", must=False, show=True)
    # A command that refuses an earlier office is right too.
    if net.office_in("HQ", "Goma")["revoked"]:
        until(lambda: net.office_in("Bunia", "Goma")["revoked"], 60, "Bunia did not hear", 0.3)
    if net.cli(*revoke, "Bunia", must=False, show=True).returncode == 0:
        return 'the revocation exits 0 as "Published", with 3 of 12 relays running'


run(test)
