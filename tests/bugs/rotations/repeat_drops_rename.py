"""After the root's export the thief renames Goma. The new key works without --office: it reissues --as-in, renames Goma
to "Sake", and enrols a new Goma. HQ refuses that, and the reissue is repeated with --office, as advised. "A repeat with
the same file keeps what the new key has signed since" (P164).

--control: the thief renames Juba.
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
    net.rotate("change.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate", "--as-in", "good.roster"
    net.cli(*reissue)
    net.cli("delegate", "rename", "--dir", "new-delegate", "Goma", "Sake")
    key = net.init_office("NewGoma")
    net.cli("delegate", "enrol", "--dir", "new-delegate", "Goma", "--key", key)
    need(net.cli("roster", "update", "--dir", "HQ", "new-delegate", must=False, show=True).returncode, "not refused")
    done = net.cli(*reissue, "--office", "HQ", show=True)
    if net.office_in("HQ", "Goma")["key"] != key:
        net.send("HQ", "Goma", b"for the new Goma")
        need(within(lambda: net.recv("Goma"), 30, 0.5), "nobody got it")
        return f"the repeat dropped the rename and disowned the new Goma, whose mail Sake reads: {done.out!r}"


run(test)
