"""A worker's keyed claim is granted at one member, and it repeats the claim at another, as it must if the answer is
lost. A second worker's claim is under way there, and has picked the same queue. The repeat must still get its
message, with the same `attempts` (docs/api.md, Workers).

--control: the second worker claims just the same, but has had its answer before the repeat.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.group import Group
from rig.verdict import CONTROL, need, run, say, until

BACKLOG, LEASE = 5000, 4


def test():
    net = Group(members=3, offices=2)
    (one, _, three), b = net.members, net.offices[1]
    net.healthy()
    net.ready()
    b.send(one, b"job", "&channel=jobs")
    until(one.inbox, 60, "the job did not arrive")
    b.batch(one, [({}, b"report")] * BACKLOG, "&channel=reports")
    until(lambda: one.get("/v1/status")["store"]["inbox_messages"] > BACKLOG, 120, "the backlog did not arrive")

    def claim(member, query, **key):
        return member.json("POST", f"/v1/inbox/claim?lease_s={LEASE}&{query}", **key)["messages"]

    def release(entries):
        if entries:
            one.json("POST", f"/v1/inbox/release?claim={entries[0]['claim']}", {"ids": [it["id"] for it in entries]})

    races = 0
    for turn in range(30):
        key = {"Idempotency_Key": f"claim-{turn}"}
        other = ThreadPoolExecutor().submit(claim, three, "limit=10000")
        time.sleep(0.01)
        lost = claim(one, "channel=jobs", **key)
        if CONTROL:
            other.result()
        repeat = claim(three, "channel=jobs", **key) if lost else []
        release(other.result())
        races += bool(lost)
        say(turn, "first:", [(it["id"], it["attempts"]) for it in lost], "repeat:", len(repeat))
        if lost and not repeat:
            began = time.monotonic()
            (later,) = claim(one, "channel=jobs&wait_s=30")
            return (
                f"a claim's repeat under its key got nothing, though its lease held {later['id']}: that waited "
                f"{time.monotonic() - began:.1f} s, for attempt {later['attempts']} after {lost[0]['attempts']}"
            )
        release(repeat)
    need(races, "the keyed claim never won")


run(test)
