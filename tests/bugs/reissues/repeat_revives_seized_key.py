"""The thief revoked Goma and Bunia, and the root brings Goma back. Goma is then seized, and the new key names its
successor. The root then brings back Bunia, and names Goma again. Control: it names only Bunia.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    for name in ("Goma", "Bunia"):
        net.cli("delegate", "revoke", "--dir", "delegate", name, "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster", "--bring-back", "Goma")
    new, goma = ("--dir", "new-delegate", "--office", "HQ"), ("--bring-back", "Goma")
    net.cli("delegate", "revoke", *new, "Goma", show=True)
    net.cli("delegate", "succeed", *new, "Goma", "--key", net.init_office("goma2"), show=True)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", *(() if CONTROL else goma), "--bring-back", "Bunia", folder="third")
    net.start("Goma")
    net.send("HQ", "Goma", b"secret")
    if within(lambda: net.recv("Goma") == b"secret", 20, 0.5):
        return "the key that the new delegate had revoked and replaced reads new mail"


run(test)
