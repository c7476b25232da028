"""Three offices flood an office of three members that are 20 ms apart. Readers take each sender's mail in bulk, and
collect it at one member and read on at another, while members are paused, killed and stopped in turn. No answer may
have what was collected, skip what is waiting, or lack what another member has shown. --control: no member fails.
"""

import asyncio
import json
import os
import random
import signal
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from rig.group import Group
from rig.proxy import carry
from rig.verdict import CONTROL, run, say, until

MEMBERS, ONE_WAY_S, NOTES, MOST_WAITING = 4100, 0.01, 400, 6000


def move_apart(members):
    linked = set()

    async def serve(port):
        async def link(reader, writer):
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                return writer.close()
            linked.add(port)
            await asyncio.gather(carry(reader, far_writer, ONE_WAY_S), carry(far_reader, writer, ONE_WAY_S))

        await (await asyncio.start_server(link, "127.0.0.2", port)).serve_forever()

    ports = [tomllib.loads((it.dir / "member.toml").read_text())["address"].split(":")[1] for it in members]
    for port in ports:
        threading.Thread(target=asyncio.run, args=(serve(int(port)),), daemon=True).start()
    rule = f"meta skgid {MEMBERS} tcp dport {{ {', '.join(ports)} }} dnat to 127.0.0.2"
    table = f"table ip far {{ chain out {{ type nat hook output priority -100; {rule}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    for member in members:
        member.stop()
        member.group = MEMBERS
        member.start()
    until(lambda: len(linked) == len(members), 60, "the members talk past the delay")


def messages(answer):
    at = 0
    while at < len(answer):
        start = answer.index(b"\n", at) + 1
        entry = json.loads(answer[at:start])
        at = start + entry["bytes"]
        yield entry["id"], int.from_bytes(answer[start:at][:4], "big")


def test():
    net = Group(offices=4)
    hub, *senders = net.offices
    net.healthy()
    move_apart(net.members)
    net.healthy()
    is_over, sent, collected = threading.Event(), dict.fromkeys(senders, 0), dict.fromkeys(senders, 0)

    def anywhere(method, path, body=None):
        def attempt():
            status, answer = random.choice(net.members).call(method, path, body, timeout=5)
            return status in (200, 204) and [answer]

        return until(attempt, 120, f"no member answers {method} {path}")[0]

    def flood(sender):
        while not is_over.wait(0.05):
            if sent[sender] < collected[sender] + MOST_WAITING:
                numbers = range(sent[sender], sent[sender] + NOTES)
                sender.batch(hub, [({}, it.to_bytes(4, "big") + os.urandom(1000)) for it in numbers])
                sent[sender] += NOTES

    def read(sender, flooding):
        moved_at = time.monotonic()
        while not flooding.done() or collected[sender] < sent[sender]:
            listed = json.loads(anywhere("GET", f"/v1/inbox?from={sender}&order=newest&limit=1&wait_s=1"))["messages"]
            got = dict(messages(anywhere("GET", f"/v1/inbox/bodies?from={sender}&limit=10000")))
            if list(got.values()) != list(range(collected[sender], collected[sender] + len(got))):
                return f"after {collected[sender]} were collected, an answer had {list(got.values())[:3]} and so on"
            if listed and listed[0]["id"] not in got:
                return "a member lacks mail that another had listed, or that one listed collected mail"
            if got:
                anywhere("POST", "/v1/collect", {"ids": list(got)})
                collected[sender], moved_at = collected[sender] + len(got), time.monotonic()
            if time.monotonic() > moved_at + 120:
                return f"the mail stopped at {collected[sender]} of {sent[sender]}"

    pool = ThreadPoolExecutor(6)
    floods = [pool.submit(flood, sender) for sender in senders]
    readers = list(map(pool.submit, [read] * 3, senders, floods))
    until(lambda: any(collected.values()), 120, "nothing is collected")
    for member, how in zip(
        random.sample(net.members, 3), (signal.SIGSTOP, signal.SIGKILL, signal.SIGTERM), strict=True
    ):
        time.sleep(2)
        if not CONTROL:
            member.signal(how)
            before = sum(collected.values())
            until(
                lambda: sum(collected.values()) > before + 4 * NOTES or any(it.done() for it in readers), 120, "stall"
            )
            member.signal(signal.SIGCONT)
            if how != signal.SIGSTOP:
                until(member.is_dead, 60, "it did not stop")
                member.start()
            until(member.serves, 120, "it does not serve again")
        say(how.name, sum(collected.values()))
    is_over.set()
    for flooding in floods:
        flooding.result()
    if wrong := next(filter(None, (reader.result() for reader in readers)), None):
        return wrong
    say(sum(collected.values()), "were collected")
    net.down()


run(test)
