"""As next_rotation_disowns_office, but the root drafts the next rotation on the file that the import wrote with
--out. Control: the root drafts on a fresh export.
"""

from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.run("HQ")
    for file in ("change.roster", "good.roster"):
        net.cli("roster", "export", "--dir", "HQ", file)
    Path("offices.csv").write_text(f"name,key\nGoma,{net.init_office('Goma')}\n")
    net.cli("delegate", "import", "--dir", "delegate", "offices.csv", "--office", "HQ")
    net.rotate("change.roster", "--stolen-since", "good.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate"
    net.cli(*reissue)
    net.cli("delegate", "import", "--dir", "new-delegate", "offices.csv", "--out", "change.roster")
    net.cli(*reissue, "--office", "HQ", show=True)
    net.cli("roster", "update", "--dir", "Goma", "HQ")
    net.start("Goma")
    net.send("HQ", "Goma", b"one")
    need(within(lambda: net.recv("Goma") == b"one", 60, 0.5), "Goma gets no mail")

    if CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", "third"))
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "third", "change.roster")
    net.cli("delegate", "reissue", "--dir", "third", "--office", "HQ", show=True)
    sent = net.cli("send", "--dir", "HQ", "--to", "Goma", given=b"two", must=False, show=True)
    if sent.returncode or not within(lambda: net.recv("Goma") == b"two", 30, 0.5):
        return f"a plain reissue has disowned Goma, whose key nobody revoked: {sent.err}"


run(test)
