"""Two `recv --out` on one folder: one that has lost its turn replaces the other's draft of a large file.

The other then publishes that half-written file under its final name, collects it and exits 0. With
--members the trigger is a member that stalls, and no `recv` is paused.
"""

import http.client
import os
import random
import shutil
import signal
import subprocess
import sys
import time

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until

SIZE = 400 << 20


def take_turn(office):
    """As any other reader would have it."""
    link = http.client.HTTPConnection(office.address, timeout=60)
    link.request("POST", "/v1/inbox/turns?wait_s=30", None, {"Authorization": f"Bearer {office.token}"})
    answer = link.getresponse()
    need(answer.status == 200 and answer.readline(), "no turn")
    return lambda: (answer.close(), link.close())


def wait_for_draft(out, part, recv):
    end = time.monotonic() + 90
    while recv.poll() is None:
        need(time.monotonic() < end, "recv saves nothing")
        try:
            if any(it.stat().st_size >= SIZE * part for it in out.rglob("*")):
                return
        except FileNotFoundError:
            pass
        time.sleep(0.002)


def judge(sender, office, message, body, out, recvs):
    for name, recv in recvs.items():
        stdout, stderr = recv.communicate(timeout=120)
        print(f"recv {name}: exit {recv.returncode}, stdout {stdout[:80]!r}, stderr {stderr[:160]!r}")
    office.cli("recv", "--out", out, "--channel", "default")  # whatever is left
    sizes = {it.name: it.stat().st_size for it in out.iterdir() if it.name.startswith("survey")}
    if not any((out / name).read_bytes() == body for name in sizes):
        until(lambda: sender.state(message) == "collected", 30, "not collected")
        return f"{len(body)} bytes were sent and read `collected`; the folder has {sizes}, and the inbox has none of it"


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    body, out = os.urandom(SIZE), net.home / "out"
    sent = sender.cli("send", "--to", office.name, "--filename", "survey.zip", "--wait", given=body)
    need(sent.returncode == 0, "not sent")

    def recv():
        return spawn(office.command("recv", "--out", out), stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    end_turn = take_turn(office)
    first = recv()
    time.sleep(1)
    first.send_signal(signal.SIGSTOP)  # Ctrl-Z, while it waits for its turn
    end_turn()
    time.sleep(2)
    if not CONTROL:
        office.stop()  # a clean restart, which ends the turn that `first` has just been given
        office.start()
    second = recv()
    if CONTROL:
        time.sleep(1)
    else:
        wait_for_draft(out, 0.7, second)
    first.send_signal(signal.SIGCONT)  # fg
    return judge(sender, office, sent.stdout.decode().strip(), body, out, {"first": first, "second": second})


def test_at_members():
    net = Network(members=3)
    net.ready()
    office, sender, _ = net.offices
    body, out = os.urandom(SIZE), net.home / "out"
    sent = sender.cli("send", "--to", office.name, "--filename", "survey.zip", "--wait", given=body, timeout=300)
    need(sent.returncode == 0, "not sent")
    sender.batch(office, [({}, b"x")] * 4000)  # A backlog behind it, so that a list takes a moment.
    until(lambda: len(office.inbox()) == 4001, 90, "no backlog")

    def recv(member):
        return spawn(member.command("recv", "--out", out), stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    stalling, sound = office.members[2], office.members[0]
    for _ in range(30):  # stall the member after it has given the turn, and before it has answered the list
        first = recv(stalling)
        time.sleep(random.uniform(0.02, 0.06))
        if CONTROL:
            break
        stalling.signal(signal.SIGSTOP)
        time.sleep(0.2)
        has_turn = sound.call("POST", "/v1/inbox/turns", timeout=1)[0] == 503
        if has_turn and not os.listdir(out):
            break
        first.kill()
        first.wait()
        stalling.signal(signal.SIGCONT)
        shutil.rmtree(out, ignore_errors=True)
        time.sleep(2)
    second = recv(sound)
    wait_for_draft(out, 0.3, second)
    stalling.signal(signal.SIGCONT)
    return judge(sender, office, sent.stdout.decode().strip(), body, out, {"first": first, "second": second})


run(test_at_members if "--members" in sys.argv else test)
