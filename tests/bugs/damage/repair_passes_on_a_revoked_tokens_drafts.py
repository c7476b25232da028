"""docs/cli.md: a new token of an old name gets none of the old one's drafts. An office grows, and its only scoped token
is revoked at the second member. The first goes on alone, loses its records and is repaired. The name is given again.

--control: the office has another scoped token.
"""

from rig import mail
from rig.disks import PAGE, lose_parity, root_page, zero_database
from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Group(members=1)
    hub, field = net.offices
    net.ready()
    mail.draft(hub.scoped("nurse", "--can", "send,read"), [field], "private words")
    if CONTROL:
        hub.scoped("prometheus", "--can", "metrics")
    second = net.add()
    net.healthy(spare=0)
    must("token", "revoke", "--dir", second.dir, "nurse")
    must("member", "remove", "2", "--dir", hub.dir)
    until(lambda: "has_company = false" in (hub.dir / "member.toml").read_text(), 60, "it is not alone")
    hub.stop()
    at = root_page(hub, "records")
    lose_parity(hub)
    zero_database(hub, at, PAGE)
    must("repair", "--lose-mail", "--dir", hub.dir)
    hub.start()
    if drafts := mail.items(hub.scoped("nurse", "--can", "send,read"), "drafts"):
        return f"the new token lists the revoked one's draft: {drafts[0]['id']}"


run(test)
