"""Accepted mail nearly fills the disks of three members, and is sealed for the mailbox of offices that are off. Keys
and parcels then find no room. All of it must arrive once those offices are on (P32).

--mailbox: the office of members is the mailbox, and held mail fills it. --control: the members have plenty of disk.
"""

import os
import signal
import sys
import time

from rig.disks import fill, free_mib, small_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, say, until, within

MAILBOX = "--mailbox" in sys.argv


def test():
    net = Network(offices=7, relays=48, members=3)
    hub, other, *readers = net.offices
    members, sender = net.members, other if MAILBOX else hub
    net.ready()
    for office in readers:
        office.restart("downlink_kbit_s = 40000", f'mailbox = "{hub if MAILBOX else other}"')
    for office in readers:
        office.ready()
    time.sleep(3)
    for office in readers + members:
        office.stop()
    for m in members:
        small_disk(m, 200)  # New mail stops at 25 MiB free, and keys at 12.
        fill(m, 190 if CONTROL else 60)
    if not MAILBOX:
        net.signal_relays(signal.SIGSTOP)  # The link is down while mail is accepted.
    for m in members:
        m.launch()
    until(lambda: all(m.serves() for m in members), 60, "the office does not serve")
    via = [sender] * 3 if MAILBOX else members
    ids = list(
        filter(
            None,
            (
                via[n % 3].try_send(readers[n % 5], os.urandom((4 if MAILBOX else 2) * MIB))
                for n in range(12 if MAILBOX else 24)
            ),
        )
    )
    net.signal_relays(signal.SIGCONT)
    within(lambda: all(sender.state(it) == "held" for it in ids), 25, 1)
    say(len(ids), "accepted:", sender.fates(ids), "free MiB", [free_mib(m) for m in members])
    if MAILBOX:
        ids = [it for it in ids if sender.state(it) == "held"]
        sender.stop()
    for office in readers:
        office.launch()
    need(ids, "nothing was accepted")
    missing = set(ids)
    while missing and (got := within(lambda: [id for office in readers for id in office.drain()], 60, 0.5)):
        missing -= set(got)
    if missing:
        return f"{len(missing)} of {len(ids)} never arrive, with {[free_mib(m) for m in members]} MiB free"


run(test)
