"""A network of 0.4.0 whose delegate's key was rotated and reissued under 0.4.0. The relays, HQ and the delegate are
upgraded, and a new office is enrolled. Two offices that are upgraded only then must get the mail that waited, and
exchange more with the new office. Control: the key was never rotated.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, run, say, within


def test():
    net, delegate = Mixed(release("0.4")), "delegate" if CONTROL else "new-delegate"
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    if not CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
        net.rotate("change.roster")
        net.cli("delegate", "reissue", "--dir", delegate, "--office", "HQ", show=True)
    net.upgrade(*net.all_relays(), "HQ", "Juba", delegate)
    net.ready("HQ")
    waiting = net.send("Bunia", "Goma", b"waited")
    net.enrol("Juba", "--office", "HQ", delegate=delegate, show=True)
    net.start("Juba")
    net.ready("Juba")
    net.upgrade("Bunia", "Goma")
    has_come = within(lambda: net.message("Bunia", waiting).get("state") == "delivered", 60, 0.5)
    if not has_come or not net.arrives("Juba", "Goma", 40):
        net.cli("doctor", "--dir", "Bunia", must=False, show=True)
        say(*open("Bunia.log").readlines()[-3:])
        return "one enrolment stopped the mail of offices that were upgraded after it"


run(test)
