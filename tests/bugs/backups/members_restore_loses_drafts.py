"""A restore of an office of members leaves the drafts and sent copies of its scoped tokens out of everybody's reach.

--control: the same with an office of one machine.
"""

import json

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run

DRAFT, LETTER = "a" * 32, "b" * 32


def test():
    net = Network(offices=2, members=1 if CONTROL else 3)
    offices = net.offices
    hub, other = offices[0], offices[-1]
    members = hub.members
    hub.ready()
    other.ready()
    staff = hub.scoped("staff", "--can", "send,read")
    staff.draft(other, DRAFT, "three days of work " * 50)
    staff.draft(other, LETTER, "a letter that was sent " * 50)
    status, reply = staff.call("POST", f"/v1/mail/{LETTER}/send", json.dumps({"editor": "e", "count": 1}).encode())
    need(200 <= status < 300, f"sending the letter gave {status} {reply[:100]!r}")

    def shows(office, id, words):
        return words in office.call("GET", f"/v1/mail/{id}")[1]

    def seen(office):
        return [shows(office, DRAFT, b"three days of work"), shows(office, LETTER, b"a letter that was sent")]

    need(seen(staff) == [True, True], f"before the backup: {seen(staff)}")
    print(must("backup", "--dir", hub.dir, "--out", net.home / "office.backup"))
    for member in members:
        member.stop()
    (hub.data).rename(hub.dir / "data.old")
    print(must("restore", "--dir", hub.dir, net.home / "office.backup"))
    hub.start()
    if any(seen(staff)):
        return "the token is not suspended"
    must("token", "resume", "--dir", hub.dir, "staff")
    if seen(staff) != [True, True]:
        return f"the token that was resumed opens only this of its draft and its sent copy: {seen(staff)}"


run(test)
