"""Two tabs' changes of one draft are both confirmed, and one is lost, when the keeper's part moves between members
(P90, P99).

Tabs at all members read a draft, add a word and save it `based_on` the version that they read. A 409 makes them
read again. Meanwhile the oldest member is moved to a new machine (`member add`, then `member remove`), a few times
over. Nothing fails. Every word whose save got 204 must be in its draft at the end.

--control moves nobody.
"""

import json
import os
import threading
import time

from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, need, run, say, until

TABS, DRAFTS = 24, 6


def save(member, id, text, editor, based_on):
    letter = {
        "to": ["office-2"],
        "subject": "",
        "text": text,
        "channel": None,
        "urgent": False,
        "bulletin": False,
        "files": [],
        "replaces": None,
    }
    body = {"letter": letter, "version": {"editor": editor, "count": 1}, "based_on": based_on}
    return member.call("PUT", f"/v1/mail/{id}", json.dumps(body))[0]


def read(member, id):
    item = member.get(f"/v1/mail/{id}")
    return item and (item["text"], item["version"])


def test():
    net = Group()
    net.healthy()
    # Some waiting mail, so that a removal takes a moment.
    net.offices[1].stop()
    for n in range(30):
        net.members[n % 3].insist("office-2", os.urandom(1_000_000))
    confirmed, stop = {os.urandom(16).hex(): [] for _ in range(DRAFTS)}, threading.Event()
    for id in confirmed:
        until(lambda: save(net.members[0], id, "start", "first", None) == 204, 20, "no draft was saved")

    def tab(place, id):
        while not stop.wait(0.002):
            member = net.members[place]
            if not (seen := read(member, id)):
                time.sleep(0.05)
                continue
            word = os.urandom(4).hex()
            if save(member, id, f"{seen[0]} {word}", word, seen[1]) == 204:
                confirmed[id].append((word, seen[1]["editor"]))

    def forks():
        return sum(len(saves) - len({base for _, base in saves}) for saves in map(list, confirmed.values()))

    ids = list(confirmed)
    tabs = [threading.Thread(target=tab, args=(n // DRAFTS % 3, ids[n % DRAFTS]), daemon=True) for n in range(TABS)]
    for it in tabs:
        it.start()
    end, moves = time.monotonic() + (30 if CONTROL else 80), 0
    while time.monotonic() < end and not forks():
        if not CONTROL:
            net.add()
            net.healthy()
            time.sleep(1.5)
            moves += 1
            must("member", "remove", moves, "--dir", net.members[-1].dir)
            del net.members[0]
        time.sleep(1)
    stop.set()
    for it in tabs:
        it.join()
    total, lost = sum(map(len, confirmed.values())), []
    for id, saves in confirmed.items():
        words = set(until(lambda: read(net.members[0], id), 20, "a draft cannot be read")[0].split())
        lost += [word for word, _ in saves if word not in words]
    say(f"{total} saves got 204, through {moves} moves; {forks()} were based on a version that another had replaced")
    need(total >= 50, "too few saves")
    if lost:
        return f"{len(lost)} changes to drafts were confirmed with 204 and then lost, with no 409"


run(test)
