"""A rotation is drafted on a field office's export. A thief of that office and of the root's file must not be able to
close the handover, which would drop the revocations signed since. The anchor's own export still closes it.
"""

from rig.deployment import Deployment
from rig.verdict import need, run, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.name_anchor("HQ")
    net.run("HQ", "Goma")
    net.on_duty("HQ")

    def is_closed(version):
        rosters = [net.json("roster", "show", office) for office in ("HQ", "Goma")]
        return all(it["charter"] == version and not it["warnings"] for it in rosters)

    for version, (office, may_close) in enumerate((("HQ", True), ("Goma", False)), 2):
        net.cli("roster", "export", "--dir", office, f"{office}.roster")
        net.draft_rotation(f"{office}.roster", folder=f"delegate{version}")
        update = net.cli("roster", "update", "--dir", office, f"{office}.roster", show=True, timeout=200)
        need("Published through" in update.out, "not published")
        if bool(within(lambda due=version: is_closed(due), 60 if may_close else 10, 0.2)) != may_close:
            return f"by {office}'s export, the handover is {'open' if may_close else 'closed'}"


run(test)
