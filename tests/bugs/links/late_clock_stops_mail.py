"""Waiting mail must move again by itself once a slow disk has recovered (P32).

An office that has been a group, and is down to one member, restarts with mail in its outbox, and accepts more. Its
line to the relays returns a little later, while its disk takes 3.5 s over one sync and a reader is at work. Then
all is well again. With --control the disk does not stall.
"""

import json
import signal
import threading
import time

from rig.disks import fit_switches, switch
from rig.network import stopped_network
from rig.program import cli
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = stopped_network(offices=2, members=1)
    hub, other = net.offices
    fit_switches(hub)
    net.start()
    added = cli(
        "member",
        "add",
        "--dir",
        hub.dir,
        "--own-address",
        "127.0.0.1:7490",
        "--address",
        "127.0.0.1:7491",
        "--out",
        net.home / "second",
    )
    need(added.returncode == 0 and cli("member", "remove", "2", "--dir", hub.dir).returncode == 0, "no group of one")
    until(hub.can_send, 30, "the member cannot send")
    received = other.send(hub, b"for the reader")
    until(lambda: other.message(received).get("state") == "delivered", 30, "no first contact")
    other.stop()
    waiting = hub.send(other, b"accepted before the restart")
    for _ in range(1 if CONTROL else 3):
        hub.stop()
        for relay in net.relays:
            relay.signal(signal.SIGSTOP)
        hub.launch()
        until(lambda: hub.call("GET", "/healthz")[0] == 200, 30, "the member does not serve")
        hub.send(other, b"accepted while the line is down")
        time.sleep(1)
        switch(hub, "stall_sync", not CONTROL)
        for _ in range(8):  # each is a small entry in the log
            threading.Thread(
                target=hub.call, args=("POST", "/v1/collect", json.dumps({"ids": [received]}).encode()), daemon=True
            ).start()
            time.sleep(0.04)
        for relay in net.relays:
            relay.signal(signal.SIGCONT)
        time.sleep(3.2)
        switch(hub, "stall_sync", False)
        other.launch()
        until(lambda: hub.can_send() and other.can_send(), 30, "an office cannot send")
        if not within(lambda: hub.message(waiting).get("state") == "delivered", 45, 0.5):
            before = hub.processor_seconds()
            time.sleep(5)
            told = hub.message(waiting)
            return (
                f"50 s after the disk recovered, mail still reads {told.get('state')}/{told.get('reason')}; "
                f"can_send is {hub.can_send()}, doctor exits {cli('doctor', '--dir', hub.dir).returncode}, "
                f"and the idle office takes {(hub.processor_seconds() - before) * 20:.0f}% of a core"
            )
        other.stop()
        waiting = hub.send(other, b"accepted before the restart")


run(test)
