"""After a theft, the new delegate key goes on with its work: it enrols Juba, and gives Bunia its real successor. Only
then does the root bring back Goma, which the thief had revoked. That must void nothing that the new key has signed.
Control: --bring-back is given the first time.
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
    new, back = ("--dir", "new-delegate", "--office", "HQ"), ("--bring-back", "Goma")
    net.rotate("change.roster", "--stolen-since", "good.roster", *(back if CONTROL else ()))
    net.enrol("Juba", "--office", "HQ", delegate="new-delegate", show=True)
    net.start("Juba")
    net.ready("Juba")
    net.cli("delegate", "succeed", *new, "Bunia", "--key", net.init_office("bunia2"), show=True)
    net.cli("delegate", "observer", *new, "HQ", show=True)
    if not CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
        net.rotate("change.roster", *back, folder="third")
    offices = {it["name"]: it["revoked"] for it in net.json("roster", "show", "HQ")["offices"]}
    say(offices, "fleet:", net.cli("fleet", "--dir", "HQ", must=False).err)
    if offices.get("Juba") is not False or offices["Bunia"] or offices["Goma"]:
        return f"offices that only the new key has signed are void: {offices}"


run(test)
