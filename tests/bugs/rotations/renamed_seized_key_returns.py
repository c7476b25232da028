"""After the root's export Goma is seized and revoked, and a thief of the delegate's key brings it back. The new key
reissues --as-in without --office, and renames Goma. HQ refuses that, and the reissue is repeated with --office, naming
nobody. The key must stay void "even if it was brought back meanwhile" (P164).

--control: the new key renames Juba.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma", "Juba"):
        net.enrol(name)
    net.run("HQ")
    for file in ("good.roster", "change.roster"):
        net.cli("roster", "export", "--dir", "HQ", file)
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")
    net.cli("delegate", "reissue", "--dir", "delegate")
    net.cli("delegate", "reissue", "--dir", "delegate", "--as-in", "good.roster", "--bring-back", "Goma")
    net.cli("roster", "update", "--dir", "HQ", "delegate")
    net.rotate("change.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate", "--as-in", "good.roster"
    net.cli(*reissue)
    net.cli("delegate", "rename", "--dir", "new-delegate", "Juba" if CONTROL else "Goma", "Sake")
    net.cli("roster", "update", "--dir", "HQ", "new-delegate", must=False, show=True)
    done = net.cli(*reissue, "--office", "HQ", show=True)
    need("Published" in done.out, "not published")
    name = "Sake" if not CONTROL and net.office_in("HQ", "Sake") else "Goma"
    if not net.office_in("HQ", name)["revoked"]:
        net.start("Goma")
        net.send("HQ", name, b"secret")
        if within(lambda: net.recv("Goma") == b"secret", 30, 0.5):
            return f"the seized key reads new mail after the reissue, which said: {done.out!r}"


run(test)
