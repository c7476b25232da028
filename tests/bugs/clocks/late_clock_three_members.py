"""Waiting mail must move again by itself once slow disks have recovered (P32).

Only the first member can reach the relays. All three restart with mail in the outbox, and accept more. Just as the
line returns, their disks take 3.5 s over one sync while readers are at work. With --control the disks do not stall.
"""

import json
import re
import signal
import subprocess
import threading
import time

from rig.disks import fit_switches, switch
from rig.network import stopped_network
from rig.verdict import CONTROL, run, until, within


def keep_from_relays(net, members):
    listening = subprocess.run(["ss", "-ltnpH"], capture_output=True, text=True, check=True).stdout.splitlines()
    relays = {relay.pid for relay in net.relays}
    ports = ",".join(
        {line.split()[3].rsplit(":", 1)[1] for line in listening if int(re.search(r"pid=(\d+)", line)[1]) in relays}
    )
    rules = "".join(f"meta skgid {member.group} tcp dport {{ {ports} }} reject with tcp reset\n" for member in members)
    subprocess.run(
        ["nft", "-f", "-"],
        input="table inet cut {\nchain out {\ntype filter hook output priority 0;\n" + rules + "}\n}\n",
        text=True,
        check=True,
    )


def test():
    net = stopped_network(offices=2, members=3)
    hub, other = net.offices
    fit_switches(*net.members)
    for number, member in enumerate(net.members):
        member.group = 40000 + number
    net.start()
    received = other.send(hub, b"for the reader")
    until(lambda: other.message(received).get("state") == "delivered", 30, "no first contact")
    keep_from_relays(net, net.members[1:])
    for turn in range(8):
        other.stop()
        waiting = hub.send(other, b"accepted before the restart")
        for member in net.members:
            member.signal(signal.SIGTERM)
        until(lambda: all(member.is_dead() for member in net.members), 20, "a member did not stop")
        for relay in net.relays:
            relay.signal(signal.SIGSTOP)
        for member in net.members:
            member.launch()
        until(lambda: hub.call("GET", "/healthz")[0] == 200, 30, "the member does not serve")
        hub.send(other, b"accepted while the line is down")
        time.sleep(1)
        for member in net.members:
            switch(member, "stall_sync", not CONTROL)
        for _ in range(8):
            for member in net.members:
                threading.Thread(
                    target=member.call,
                    args=("POST", "/v1/collect", json.dumps({"ids": [received]}).encode()),
                    daemon=True,
                ).start()
            time.sleep(0.04)
        for relay in net.relays:
            relay.signal(signal.SIGCONT)
        time.sleep(3.2)
        for member in net.members:
            switch(member, "stall_sync", False)
        other.launch()
        until(lambda: hub.can_send() and other.can_send(), 30, "an office cannot send")
        if not within(lambda: hub.message(waiting).get("state") == "delivered", 45, 0.5):
            before = hub.processor_seconds()
            time.sleep(5)
            told = hub.message(waiting)
            return (
                f"at restart {turn + 1}, 50 s after the disks recovered, mail still reads "
                f"{told.get('state')}/{told.get('reason')}; can_send is {hub.can_send()}, and the idle member "
                f"takes {(hub.processor_seconds() - before) * 20:.0f}% of a core"
            )


run(test)
