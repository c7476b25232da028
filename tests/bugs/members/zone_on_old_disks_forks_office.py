"""docs/members.md, of three zones: "Nothing is lost or repeated, and the office goes on. The zone can return with old
or empty disks".

Three members in zone a are joined by one in b and one in c. Zone a is lost, and returns with `data` from before they
joined. Each `member.toml` is current, and names all five. The zone's uplink comes back 15 s after its machines. All
mail that any member accepts must arrive, none that was collected may be shown again, and the office must go on.

--relays: only the line to the other zones is late. --control: the uplink is back first.
"""

import os
import re
import sys
import time
from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.verdict import CONTROL, run, say, until, within
from rig.zones import firewall, marked_group, mend, no_dialling, one_line


def cut_uplink(net, zone, rest):
    rules = [no_dialling(*pair) for a in zone for b in rest for pair in [(a, b), (b, a)]]
    ports = ",".join(re.search(r':(\d+)"', (relay.dir / "settings.toml").read_text())[1] for relay in net.relays)
    to_relays = [f"meta skgid {member.group} tcp dport {{ {ports} }} drop" for member in zone]
    firewall(*rules, *([] if "--relays" in sys.argv else to_relays))


def test():
    net = marked_group(3)
    (hub, other), zone = net.offices, list(net.members)
    net.healthy()
    net.set_zones("aaa")
    hub.greet(other)
    collected = other.send(hub, b"pay the invoice")
    other.await_state(collected, "delivered")
    time.sleep(1)
    old = {}
    for member in zone:
        member.signal(SIGSTOP)
        old[member] = snapshot(member)
        member.signal(SIGCONT)
        net.healthy()
    hub.drain()
    rest = [net.add(verb=("add", "--zone", name), start=False) for name in "bc"]
    for index, member in enumerate(rest):
        member.group = 42_000 + index
        member.launch()
        net.members.append(member)
    until(lambda: net.listing().get("zone_can_be_lost"), 90, "no zone can be lost")
    net.ready()
    time.sleep(5)

    for member in zone:
        member.kill()
    sent = {rest[0].insist(other, b"while zone a is lost"): "b"}
    for member in zone:
        member.lose_memory()
        roll_back(member, old[member])
    if not CONTROL:
        cut_uplink(net, zone, rest)
    for member in zone:
        member.launch()
    shown, end = None, time.monotonic() + 15
    while time.monotonic() < end:
        for name, member in [("a", zone[0]), ("b", rest[0])]:
            if id := member.try_send(other, os.urandom(100)):
                sent[id] = name
            shown = shown or next((it for it in member.inbox() if it["id"] == collected), None)
        time.sleep(1)
    say("zone a says:", one_line(zone[0].cli("member list").out))
    mend()
    time.sleep(15)
    goes_on = within(lambda: any(it.try_send(other, b"afterwards") for it in net.members), 45)

    def missing():
        arrived = {entry["id"] for entry in other.inbox()}
        return [id for id in sent if id not in arrived]

    within(lambda: not missing(), 20, 0.5)
    exited = [number for number, member in enumerate(net.members, 1) if member.is_dead()]
    say([member.last_words() for member in net.members if member.is_dead()][:1])
    say(one_line(rest[0].cli("member list").out))
    wrong = [
        missing()
        and f"{len(missing())} of {len(sent)} accepted messages never arrive (from zones "
        f"{ {sent[it] for it in missing()} })",
        shown and f"collected mail was in the inbox again (redelivered: {shown['redelivered']})",
        not goes_on and f"60 s after the uplink is back no member accepts mail, and members {exited} have exited",
    ]
    return "; ".join(filter(None, wrong))


run(test)
