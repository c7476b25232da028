"""Under 0.5 a thief of the delegate's key gives Goma its own key, and the new key undoes that with `reissue --as-in`.
After the upgrade the root drafts a routine rotation on its own last file, which is from before that reissue. The
thief's key must not come back, and a draft on a fresh export must work. Control: only that one.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, run


def test():
    net = Mixed(release("0.5"))
    net.found()
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ")
    real = net.office_in("HQ", "Goma") | {"groups": []}  # 0.5 shows no such field.
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", net.init_office("Thief"), "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    terms = "--as-in", "good.roster", "--bring-back", "Goma", "--office", "HQ"
    net.cli("delegate", "reissue", "--dir", "new-delegate", *terms, show=True)
    net.upgrade(*net.all_relays(), "HQ", "root", "third", "change.roster")
    net.ready("HQ")
    draft = "network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", "third")
    if CONTROL or net.cli(*draft, must=False, show=True).returncode:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
        net.cli(*draft, show=True)
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True, timeout=200)
    if (now := net.office_in("HQ", "Goma")) != real:
        return f"a routine rotation has undone the recovery: Goma is {now}"


run(test)
