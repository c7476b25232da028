"""The thief of the old key enrols "Uvira" under a key of its own, and is disowned. The new key enrols the real Uvira
without --office, and then takes over with it. Control: the thief enrols another name.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.run("HQ")
    for file in ("good.roster", "change.roster"):
        net.cli("roster", "export", "--dir", "HQ", file)
    net.cli(
        "delegate",
        "enrol",
        "--dir",
        "delegate",
        "Other" if CONTROL else "Uvira",
        "--key",
        net.init_office("thief"),
        "--office",
        "HQ",
    )
    net.rotate("change.roster", "--stolen-since", "good.roster")
    new, key = ("--dir", "new-delegate"), net.init_office("Uvira")
    net.cli("delegate", "reissue", *new, show=True)
    net.cli("delegate", "enrol", *new, "Uvira", "--key", key, show=True)
    net.cli("roster", "update", "--dir", "HQ", "new-delegate", must=False, show=True)
    done = net.cli("delegate", "reissue", *new, "--office", "HQ", must=False, show=True)
    say([(it["id"], it["name"], it["revoked"]) for it in net.json("roster", "show", "HQ")["offices"]])
    if (net.office_in("HQ", "Uvira") or {}).get("key") != key:
        again = net.cli("delegate", "enrol", *new, "Uvira", "--key", key, must=False, show=True)
        return f"the repeat dropped the new key's Uvira: {done.out} Enrolling it again: {again.err}"


run(test)
