"""Three operators of five, HQ and the delegate are upgraded from 0.4.0, and Goma is revoked with `--office`. Nodes of
0.4.0 hear nothing of that, and go on under the old rules. So it must not be called published until they are upgraded,
and must then hold. One operator that lags holds nothing up, since no mail can cross its relays alone. Control: all are
upgraded first.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, run, within


def test():
    net = Mixed(release("0.4"))
    net.found(("north", "south", "east", "west", "centre"))
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    net.upgrade(*net.relays["north"], *net.relays["south"], *net.relays["east"], "HQ", "delegate")
    rest = *net.relays["west"], *net.relays["centre"], "Bunia", "Goma"
    net.upgrade(*rest * CONTROL)
    net.ready("HQ")
    revoke = "delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ"
    said = net.cli(*revoke, must=False, show=True)
    if ("Published through" in said.out or said.returncode == 0) and not CONTROL:
        return 'it was called "Published" while the seized office could read new mail'
    net.upgrade(*net.relays["west"], "Bunia", "Goma")
    if not within(lambda: net.status("HQ").get("roster_published"), 90, 0.5):
        return "it is not published once all operators but one are upgraded"
    net.ready("Bunia")
    if not within(lambda: net.office_in("Bunia", "Goma")["revoked"], 60, 0.5):
        return 'after "Published", an office that can send has not heard of the revocation'
    net.cli("send", "--dir", "Bunia", "--to", "Goma", "--wait", "--timeout", "10", given=b"x", must=False, show=True)
    if net.recv("Goma"):
        return 'after "Published", the seized office read new mail'


run(test)
