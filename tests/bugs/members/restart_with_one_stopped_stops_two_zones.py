"""docs/members.md: "With one down, the others can restart in turn. The exception is a reboot".

Four members stand in two zones. One is stopped with SIGTERM, as for the repair of its machine. Another's process is
then restarted with SIGTERM. No machine reboots, and no disk changes. The office must serve again with the three that
run.

--five: five members with no zones, of which two are stopped. --control: the absent ones are killed, not stopped.
"""

import sys
from datetime import UTC, datetime
from signal import SIGKILL, SIGTERM

from rig.group import Group
from rig.load import Load
from rig.verdict import CONTROL, need, run, say, until, within
from rig.zones import one_line


def was_at_hub_before(moment):
    return lambda entry: entry["channel"].startswith("in") and datetime.fromisoformat(entry["received_at"]) < moment


def test():
    is_five = "--five" in sys.argv
    net = Group(members=5 if is_five else 4)
    net.healthy(spare=2 if is_five else 1)
    net.ready()
    if not is_five:
        net.set_zones("aabb")
        until(lambda: net.listing().get("mail_outlives_zone"), 60, "the votes do not spread")
    load, running = Load(net), net.members[:3]
    need(load.moves(), "no mail moves")
    for member in net.members[3:]:
        member.stop(SIGKILL if CONTROL else SIGTERM)
        need(load.moves(), "no mail moves without the absent member")
    for member in reversed(running):
        member.stop()
        if member is running[-1] and not CONTROL:
            # That stop leaves no majority, so the whole office starts anew. Each message must still come only once.
            load.may_be_marked = was_at_hub_before(datetime.now(UTC))
        member.launch()
        if not within(lambda: all(it.serves() for it in running), 60) or not load.moves(30):
            return (
                f"60 s after one process restarted, the office has stopped: {one_line(member.cli('member list').out)}"
            )
        say(f"{member.dir.name} has restarted")
    return load.finish()


run(test)
