"""Members of 0.5 are killed at once while mail passes both ways, and one of them at random loses its disk. They are
upgraded without another start. All that was accepted must arrive once and in order. --control: no disk is lost.
"""

import itertools
import random
import shutil
import threading
import time
from signal import SIGKILL

from rig.group import Group
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Group(program=release("0.5"))
    hub, field = net.offices
    until(lambda: all(it.get("/v1/status")["group"]["failures_to_spare"] for it in net.members), 90, "none can fail")
    stop, streams = threading.Event(), [(it, field) for it in net.members] * 2 + [(field, hub)] * 2
    accepted = [[] for _ in streams]

    def send(number, sender, to):
        for count in itertools.takewhile(lambda _: not stop.is_set(), range(400)):
            body = b"%d %d" % (number, count)
            if id := sender.try_send(to, body):
                accepted[number].append((id, body))

    senders = [threading.Thread(target=send, args=(number, *pair)) for number, pair in enumerate(streams)]
    for it in senders:
        it.start()
    until(lambda: min(map(len, accepted)) >= 20, 60, "no mail is accepted")
    time.sleep(random.uniform(0, 0.1))
    for member in net.members:
        member.signal(SIGKILL)
    stop.set()
    for it in senders:
        it.join()
    net.down()
    if not CONTROL:
        shutil.rmtree(random.choice(net.members).data)
    for node in net.relays + net.machines():
        node.launch(PROGRAM)
    if not within(lambda: all(member.serves() for member in net.members), 90):
        return f"they do not serve: {[member.last_words() for member in net.members]}"
    say("the end of the log was applied by", [it.dir.name for it in net.members if it.said("applying the end")])

    got = {hub: [], field: []}

    def have_all():
        for office, mail in got.items():
            mail += office.read_as_documented()
        return all(set(mail) <= set(got[to]) for mail, (_, to) in zip(accepted, streams, strict=True))

    within(have_all, 120)
    for mail, (sender, to) in zip(accepted, streams, strict=True):
        need(mail, "a sender had nothing accepted")
        if [it for it in got[to] if it in set(mail)] != mail:
            return f"mail to {to} was lost, repeated or reordered: {sender.fates([id for id, _ in mail])}"


run(test)
