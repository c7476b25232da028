"""docs/store.md: "A member copies another's database rather than lose a row", and "Three members go on without losing
anything". docs/members.md: "an idempotency key holds at every member".

Three members of 0.5 are stopped in turn with SIGTERM. At the last, one bit of one collected message's row has flipped.
They are upgraded. Within a minute every member must know that message, and a repeat under its key must give its id.

--key: the bit is in the row of a queued message's idempotency key.
--control: no bit flips.
"""

import json
import sys
import time

from rig.group import Group
from rig.office import digest
from rig.program import PROGRAM, release
from rig.replicas import flip_row
from rig.verdict import CONTROL, need, run, say, until, within

ROW = "SELECT row FROM sent WHERE ord = 10"
KEY = "SELECT row FROM keys ORDER BY ord DESC LIMIT 1"


def test():
    net = Group(program=release("0.5"))
    hub, field = net.offices
    until(lambda: all(it.get("/v1/status")["group"]["failures_to_spare"] for it in net.members), 90, "none can fail")
    sent = {hub.insist(field, body): body for body in (b"collected %d" % number for number in range(20))}
    need(len(field.take(20, 60)) == 20, "not delivered")
    until(lambda: hub.fates(sent) == {("collected", None): 20}, 60, "not collected")
    field.stop()
    sent |= {hub.insist(field, body): body for body in (b"queued %d" % number for number in range(5))}
    for member in net.members:
        time.sleep(0.7)
        member.stop()
    net.down()
    if not CONTROL:
        flip_row(net.members[2], KEY if "--key" in sys.argv else ROW)
    for node in net.relays + net.members:
        node.launch(PROGRAM)
    until(lambda: all(member.serves() for member in net.members), 90, "the members do not serve")

    def unknown():
        """For each member, how many messages it does not give by id and by key."""

        def lacks(member, id, body):
            by_key = member.get(f"/v1/messages?key={digest(body)}").get("messages", [])
            return not member.message(id) or [it["id"] for it in by_key] != [id]

        return [sum(lacks(member, *it) for it in sent.items()) for member in net.members]

    within(lambda: not any(unknown()), 45, 1)
    before = unknown()
    backups = [member.cli("backup", "--out", net.home / member.dir.name).returncode for member in net.members]
    say("unknown at each member:", before, "and their backups exit", backups)
    refused = []
    for id, body in sent.items():
        status, answer = net.members[1].call("POST", f"/v1/messages?to={field}", body, Idempotency_Key=digest(body))
        if status != 202 or json.loads(answer)["id"] != id:
            refused.append(status)
    time.sleep(8)
    until(lambda: all(member.serves() for member in net.members), 60, "the members do not serve again")
    after, outvoted = unknown(), [member.metric("outvoted_total") for member in net.members]
    if any(before + after):
        return (
            f"the members lack {before} messages. Repeats get {refused}, {outvoted} are outvoted, and they then "
            f"lack {after}"
        )


run(test)
