"""The thief revoked Goma and Bunia. The new key reissues with --bring-back Goma. Goma is then seized, and the new key
names its successor. The reissue is run again as it advised, with --bring-back Bunia added. Control: the repeat names
only Bunia.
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
    net.rotate("change.roster")
    new, goma = ("--dir", "new-delegate", "--office", "HQ"), ("--bring-back", "Goma")
    net.cli("delegate", "reissue", *new, "--as-in", "good.roster", *goma, show=True)
    net.cli("delegate", "revoke", *new, "Goma", show=True)
    net.cli("delegate", "succeed", *new, "Goma", "--key", net.init_office("goma2"), show=True)
    net.cli(
        "delegate",
        "reissue",
        *new,
        "--as-in",
        "good.roster",
        *(() if CONTROL else goma),
        "--bring-back",
        "Bunia",
        show=True,
    )
    net.start("Goma")
    net.send("HQ", "Goma", b"secret")
    if within(lambda: net.recv("Goma") == b"secret", 20, 0.5):
        return "the key that the new delegate had revoked and replaced reads new mail"


run(test)
