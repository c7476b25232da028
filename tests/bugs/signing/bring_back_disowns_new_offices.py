"""After a theft, the new delegate key reissues with --as-in, and goes on with its work: it enrols Juba, and gives Bunia
its real successor. Then it follows the first command's advice, to run it again with `--bring-back Goma`. That voids
what the new key, which nobody stole, has signed. Control: --bring-back is given the first time.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    new, back = ("--dir", "new-delegate", "--office", "HQ"), ("--bring-back", "Goma")
    net.cli("delegate", "reissue", *new, "--as-in", "good.roster", *(back if CONTROL else ()), show=True)
    net.enrol("Juba", "--office", "HQ", delegate="new-delegate", show=True)
    key = net.office_in("HQ", "Juba")["key"]
    net.start("Juba")
    net.ready("Juba")
    net.cli("delegate", "succeed", *new, "Bunia", "--key", net.init_office("bunia2"), show=True)
    net.cli("delegate", "observer", *new, "HQ", show=True)
    if not CONTROL:
        net.cli("delegate", "reissue", *new, "--as-in", "good.roster", *back, show=True)
    offices = {it["name"]: it["revoked"] for it in net.json("roster", "show", "HQ")["offices"]}
    say(offices, "fleet:", net.cli("fleet", "--dir", "HQ", must=False).err)
    if offices.get("Juba") is not False or offices["Bunia"]:
        name = next(name for name in offices if name.startswith("disowned"))
        net.cli("delegate", "succeed", *new, name, "--key", key, must=False, show=True)
        return f"offices that only the new key has signed are void: {offices}"


run(test)
