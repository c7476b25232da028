"""Clients send at all three members, while pages go bad under one running member after another. Nothing that was
accepted may be lost, repeated or given another's id, and nobody acts. --control: no page goes bad.
"""

import os
import random
import threading

from rig.disks import write_database
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, until, within

PAGE = 4096


def test():
    net, draw = Group(), random.Random(1)
    away = net.offices[1]
    away.stop()
    net.healthy()
    is_over, accepted = threading.Event(), []

    def send(place):
        while not is_over.wait(0.05):
            body = os.urandom(500)
            while not (id := net.members[place].try_send(away, body)):
                place = (place + 1) % 3
            accepted.append((id, digest(body)))

    senders = [threading.Thread(target=send, args=[place], daemon=True) for place in range(3)]
    for sender in senders:
        sender.start()
    for member in net.members:
        count = len(accepted)
        until(lambda count=count: len(accepted) > count + 100, 120, "no mail is accepted")
        if CONTROL:
            continue

        def has_noticed(member=member):
            # A page that went bad after that could be of the new copy, and one that does not open costs a start.
            if member.said("database is damaged"):
                return True
            pages = (member.data / "store.db").stat().st_size // PAGE
            write_database(member, draw.randrange(1, pages) * PAGE + 2000, os.urandom(8))

        def is_back(member=member):
            since_damage = member.logged().rpartition("database is damaged")[2]
            return '"phase":"Serving"' in since_damage.partition("taking a snapshot")[2] and member.serves()

        until(has_noticed, 120, "no damage was met", 0.2)
        if not within(is_back, 120):
            return f"a damaged member does not come back: {member.last_words()}"
        if not member.metric("outvoted_total"):
            return f"a member started again, though only its database was damaged: {member.last_words()}"
        net.healthy()
    is_over.set()
    for sender in senders:
        sender.join()
    if len(sent := dict(accepted)) != len(accepted) or len(net.states()) != len(sent):
        return f"{len(accepted)} messages were accepted under {len(sent)} ids, and {len(net.states())} are listed"
    if lost := net.deliver(away, sent):
        return f"accepted mail did not arrive: {lost}"


run(test)
