"""Under 0.5 a thief of the delegate's key gives Goma its own key, and enrols Planted. The new key disowns both, with a
reissue that has no --office, while Bunia is off. All are upgraded, Bunia starts, and `take-over --office` is run as
`doctor` asks. Neither of the thief's keys may come into force. Control: Bunia stays on.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, run, until


def test():
    net = Mixed(release("0.5"))
    net.found()
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    net.run("HQ", "Bunia")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    keys = [net.init_office(folder) for folder in ("Thief", "Planted")]
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", keys[0], "--office", "HQ")
    net.cli("delegate", "enrol", "--dir", "delegate", "Planted", "--key", keys[1], "--office", "HQ")
    until(lambda: net.office_in("Bunia", "Planted"), 60, "Bunia did not hear", 0.2)
    if not CONTROL:
        net.stop("Bunia")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    terms = "--as-in", "good.roster", "--bring-back", "Goma", "--out", "reissued.roster"
    net.cli("delegate", "reissue", "--dir", "new-delegate", *terms, show=True)
    net.cli("roster", "update", "--dir", "HQ", "reissued.roster", show=True)
    net.upgrade(*net.all_relays(), "HQ", "Bunia", "new-delegate")
    if not CONTROL:
        net.start("Bunia")
    for office in ("HQ", "Bunia"):
        net.ready(office)
    net.cli("delegate", "take-over", "--adopt-all", "--dir", "new-delegate", "--office", "Bunia", show=True)
    offices = net.json("roster", "show", "new-delegate")["offices"]
    if back := [it["name"] for it in offices if it["key"] in keys and not it["revoked"]]:
        return f"the thief's keys are in force again, as {back}"


run(test)
