"""No other claim gets leased mail for `lease_s`, and no deadline passes early, whatever clocks do (docs/api.md). The
followers' clocks gain 9 s on the leader's, as a drift of 20 ppm does in five days. From then on all run alike. A lease
and a deadline begin, and the leader dies.

--control: they gain nothing.
"""

import json
import time

from rig.times import World
from rig.verdict import CONTROL, need, run, until

SECONDS, GAIN_S = 20, 9


def claims(member):
    return b'"claim"' in member.call("POST", f"/v1/inbox/claim?lease_s={SECONDS}", timeout=3)[1]


def leader_of(net):
    rows = json.loads(net.members[0].cli("member list", "--json").out)["members"]
    return next((it for it, row in zip(net.members, rows, strict=True) if row["role"] == "leader"), None)


def test():
    net = World(offices=3, members=3)
    office, near, away = net.offices
    office.greet(near)
    away.stop()
    near.await_state(near.send(office, b"pay 100"), "delivered")
    leader = until(lambda: leader_of(net), 30, "no member leads")
    followers = [member for member in net.members if member is not leader]
    for follower in followers * (0 if CONTROL else GAIN_S):
        net.add_monotonic(follower, 1)
        net.add_uptime(follower, 1)
        time.sleep(0.7)
    need(leader_of(net) is leader, "the leader has changed")

    began, office = time.monotonic(), followers[0]
    note = office.insist(away, b"a note", f"&deadline_s={SECONDS}")
    need(claims(office), "nothing was claimed")
    leader.kill()
    ends = {
        "a second claim got the mail": lambda: claims(office),
        "the note failed": lambda: office.state(note) in ("overdue", "failed"),
    }
    early = {}
    while len(early) < len(ends) and time.monotonic() < began + SECONDS:
        for words, has_come in ends.items():
            if has_come() and (after := time.monotonic() - began) < SECONDS - 1:
                early.setdefault(words, after)
        time.sleep(0.1)
    return "; ".join(f"{words} after {after:.0f} s of {SECONDS}" for words, after in early.items())


run(test)
