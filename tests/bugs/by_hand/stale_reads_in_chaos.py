"""docs/members.md: any member answers any request, and never from an older state (R15, R16).

For 100 s, members are paused, cut off, slowed and killed, and the number of voters changes. Meanwhile clients send,
repeat, collect and revoke at one member, and at once ask all the others. MEMBERS in the environment says how many.
"""

import json
import os
import random
import threading
import time
from collections import Counter
from signal import SIGCONT, SIGSTOP

from rig.disks import fit_switches, switch
from rig.verdict import need, run, say, within
from rig.zones import by_role, cut_between, marked_group, mend

SECONDS = 100


class Clients:
    """Each list holds what has been confirmed, so a request that begins later must see it."""

    def __init__(self, net):
        self.net, self.end = net, time.monotonic() + SECONDS
        self.accepted, self.collected, self.revoked = [], [], []
        self.counts, self.wrong = Counter(), []

    def go_on(self):
        return time.monotonic() < self.end and not self.wrong

    def repeat(self, step, *args):
        def loop():
            while self.go_on():
                try:
                    step(*args)
                except Exception as error:
                    self.wrong.append(f"the script has failed: {error!r}")
                time.sleep(0.02)

        threading.Thread(target=loop, daemon=True).start()

    def anyone(self):
        return random.choice(self.net.members)

    def send(self):
        body = os.urandom(100)
        if id := self.anyone().try_send("office-2", body):
            self.accepted.append((id, body))

    def collect(self):
        self.net.offices[1].try_send("office-1", os.urandom(100))
        member = self.anyone()
        if (ids := [entry["id"] for entry in member.inbox()]) and member.collect(*ids) == 204:
            self.collected += ids

    def revoke(self):
        name = os.urandom(6).hex()
        made = self.anyone().cli("token create", name, "--can", "read")
        if made.returncode == 0 and within(lambda: self.anyone().cli("token revoke", name).returncode == 0, 5):
            self.revoked.append(made.out.strip())

    def judge(self, what, is_answered, is_wrong, member):
        self.counts[what] += is_answered
        if is_answered and is_wrong:
            self.wrong.append(f"{what} was stale at {member.dir.name}")

    def check(self, member):
        gone = set(self.collected)
        status, answer = member.call("GET", "/v1/inbox")
        shown = {entry["id"] for entry in json.loads(answer)["messages"]} if status == 200 else set()
        self.judge("an inbox", status == 200, shown & gone, member)
        for id, _ in self.accepted[-1:]:
            status = member.call("GET", f"/v1/messages/{id}")[0]
            self.judge("a message's state", status in (200, 404), status == 404, member)
        for id, body in self.accepted[-1:]:
            again = member.try_send("office-2", body)
            self.judge("a repeat", again is not None, again != id, member)
        for token in self.revoked[-1:]:
            status = member.call("GET", "/v1/inbox", token=token)[0]
            self.judge("a revoked token", status in (200, 401), status == 200, member)


def strike(net):
    leaders = by_role(net, "leader") if random.random() < 0.5 else []
    member, spell = random.choice(leaders or net.members), random.choice([0.4, 1, 2.5])
    others = [it for it in net.members if it is not member]
    fault = random.choice(["pause", "pause", "cut", "half cut", "slow", "kill", "voters"])
    say(fault, member.dir.name, spell)
    if fault == "pause":
        member.signal(SIGSTOP)
    elif fault in ("cut", "half cut"):
        cut_between([member], others if fault == "cut" else random.sample(others, len(others) // 2))
    elif fault == "slow":
        switch(member, "slow_sync")
    elif fault == "kill":
        member.kill()
    else:
        say(member.cli("member tolerate", str(random.randint(1, (len(net.members) - 1) // 2))).returncode)
    time.sleep(spell)
    member.signal(SIGCONT)
    mend()
    switch(member, "slow_sync", False)
    if member.is_dead():
        member.launch()
    within(member.serves, random.choice([0.5, 5]))


def test():
    net = marked_group(int(os.environ.get("MEMBERS", "6")), prepare=lambda net: fit_switches(*net.members))
    net.healthy()
    clients = Clients(net)
    for step in (clients.send, clients.collect, clients.revoke):
        clients.repeat(step)
    for member in net.members * 2:
        clients.repeat(clients.check, member)
    while clients.go_on():
        strike(net)
    say(dict(clients.counts), len(clients.accepted), len(clients.collected), len(clients.revoked))
    if clients.wrong:
        return clients.wrong[0]
    need(len(+clients.counts) == 4 and clients.collected, "some kind of read was never answered")
    net.healthy()


run(test)
