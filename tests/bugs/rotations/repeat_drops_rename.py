"""After the root's export the thief renames Goma. The new key works without --office: it renames Goma to "Sake", and
enrols a new Goma. Taking over must keep both. Control: the thief renames Juba.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma", "Juba"):
        net.enrol(name)
    net.run("HQ", "Goma")
    for file in ("good.roster", "change.roster"):
        net.cli("roster", "export", "--dir", "HQ", file)
    net.cli("delegate", "rename", "--dir", "delegate", "Juba" if CONTROL else "Goma", "Other", "--office", "HQ")
    net.rotate("change.roster", "--stolen-since", "good.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate"
    net.cli(*reissue)
    net.cli("delegate", "rename", "--dir", "new-delegate", "Goma", "Sake")
    key = net.init_office("NewGoma")
    net.cli("delegate", "enrol", "--dir", "new-delegate", "Goma", "--key", key)
    net.cli("roster", "update", "--dir", "HQ", "new-delegate", show=True)
    done = net.cli(*reissue, "--office", "HQ", show=True)
    if net.office_in("HQ", "Goma")["key"] != key:
        net.send("HQ", "Goma", b"for the new Goma")
        need(within(lambda: net.recv("Goma"), 30, 0.5), "nobody got it")
        return f"the repeat dropped the rename and disowned the new Goma, whose mail Sake reads: {done.out!r}"


run(test)
