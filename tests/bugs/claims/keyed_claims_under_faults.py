"""Five workers claim under keys at three members, which are killed and paused in turn. A worker hangs up on some tries,
and repeats each until it has an answer. A further repeat must give the same, and no mail may wait out a lease of 900 s.
Control: no member fails.
"""

import json
import os
import random
import signal
import threading
import time

from rig.group import Group
from rig.verdict import CONTROL, run, say, within

CLAIM = "/v1/inbox/claim?lease_s=900&limit=5&wait_s=1"


def test():
    net = Group(3, 2)
    net.ready()
    net.healthy()
    sent, got, differing, ended = set(), set(), [], threading.Event()
    end = time.monotonic() + 45

    def insist(path, body=None, **headers):
        while not ended.is_set():
            status, answer = random.choice(net.members).call("POST", path, body, timeout=4, **headers)
            if status in (200, 204):
                return [it["id"] for it in json.loads(answer)["messages"]] if answer else []
            time.sleep(0.05)
        return []

    def send():
        while time.monotonic() < end:
            sent.add(net.offices[1].send("office-1", b"note", f"&channel=c{len(sent) % 6}"))
            time.sleep(0.01)

    def work():
        while not ended.is_set():
            key = {"Idempotency_Key": os.urandom(8).hex()}
            if random.random() < 0.5:
                random.choice(net.members).call("POST", CLAIM, timeout=random.uniform(0.0003, 0.02), **key)
            if ids := insist(CLAIM, **key):
                again = insist(CLAIM, **key) if random.random() < 0.3 else ids
                if set(again) != set(ids) and not ended.is_set():
                    differing.append((ids, again))
                insist("/v1/collect", {"ids": list({*ids, *again})})
                got.update(ids, again)

    sender, *workers = [threading.Thread(target=job, daemon=True) for job in [send] + [work] * 5]
    for thread in (sender, *workers):
        thread.start()
    while not CONTROL and time.monotonic() < end:
        time.sleep(4)
        member = random.choice(net.members)
        if random.random() < 0.5:
            member.kill()
            time.sleep(1)
            member.start()
        else:
            member.signal(signal.SIGSTOP)
            time.sleep(random.uniform(1, 6))
            member.signal(signal.SIGCONT)
    sender.join()
    within(lambda: sent <= got, 60)
    ended.set()
    for thread in workers:
        thread.join()
    say(differing)
    if differing or sent - got:
        return f"a keyed claim's repeat missed its lease: {len(differing)} differ, and {len(sent - got)} messages wait"


run(test)
