"""A rejection's text reaches an office of members, and leaves one, though a member is killed just after each rejection.

--control: none is killed.
"""

from rig.group import Group
from rig.verdict import CONTROL, run, within


def test():
    net = Group()
    net.healthy()
    field = net.offices[-1]
    for nth, member in enumerate(net.members):
        other = net.members[nth - 1]
        mail = [
            (sender, recipient, sender.insist(recipient, b"form %d" % nth))
            for sender, recipient in [(other, field), (field, other)]
        ]
        for sender, _, id in mail:
            if not within(lambda sender=sender, id=id: sender.state(id) == "delivered", 60):
                return f"in round {nth}, the form {id} reads {sender.fate(id)}"
        for _, recipient, id in mail:
            recipient.json("POST", "/v1/collect", {"ids": [id], "rejected": f"{id} is late"})
        if not CONTROL:
            member.kill()
        for sender, _, id in mail:
            if not within(lambda sender=sender, id=id: sender.fate(id) == ("rejected", f"{id} is late"), 120):
                return f"a rejected form reads {sender.fate(id)} at {sender}"
        if not CONTROL:
            member.start()
        net.healthy()


run(test)
