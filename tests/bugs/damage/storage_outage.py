"""All three members get read errors from their database for a while, as on shared storage, while clients send. Then
the storage works again, and so must the office. --control: the outage lasts 10 s.
"""

import json
import os
import threading
import time

from rig.disks import bad_sector
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group(3)
    a, other = net.offices
    net.ready()
    a.await_state(a.insist(other, b"first"), "delivered")
    other.stop()
    flags = []
    for member in net.members:
        member.stop()
    for member in net.members:
        env, flag = bad_sector(member, 0, "store.db")
        member.launch(**env, BAD_DISK="1")
        flags.append(flag)
    net.healthy()
    is_over, confirmed = threading.Event(), {}

    def send(member):
        while not is_over.wait(0.005):
            key = os.urandom(8).hex()
            status, answer = member.send_unchecked(other, key.encode(), timeout=2)
            if status == 202:
                confirmed[json.loads(answer)["id"]] = digest(key.encode())

    senders = [threading.Thread(target=send, args=[member]) for member in net.members * 2]
    for sender in senders:
        sender.start()
    until(lambda: len(confirmed) > 100, 60, "nothing is accepted")
    for flag in flags:
        flag.touch()
    until(lambda: any(it.said("cannot use the disk") for it in net.members), 60, "no read failed")
    time.sleep(10 if CONTROL else 30)
    for flag in flags:
        flag.unlink()
    is_over.set()
    for sender in senders:
        sender.join()
    if not within(lambda: any(it.try_send(other, b"second") for it in net.members), 90, 1):
        return f"90 s after the disks work again, the office accepts nothing: {a.cli('member list').out}"
    if lost := net.deliver(other, confirmed):
        return f"lost: {lost}"


run(test)
