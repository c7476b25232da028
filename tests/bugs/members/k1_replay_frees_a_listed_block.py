"""K1: a member that replays the log from an old disk frees blocks twice, and so erases copies that it still counts.

Under ordinary mail, member 3's `data` is put back by four seconds, so that it catches up from the log and not by a
snapshot. Mail for an office that is off is sent while it comes back. The other two disks are then wiped in turn,
each when `member list` and all members say that one can fail. No byte is damaged by this script.

Two more members are added and never started. An office of five makes no third copies, which would hide an erased one.

--keep-bodies puts back all but `bodies`. Every copy is then there at the start, and member 3 itself erases some.
--control kills and restarts member 3 in the same way, and leaves its `data` alone.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time

from rig.group import Group
from rig.office import digest
from rig.program import must
from rig.verdict import CONTROL, run, say, until


def test():
    net = Group(offices=3)
    first, second, third = net.members
    reader, sent, copy = net.offices[1], {}, net.home / "old-data"
    net.offices[2].stop()
    net.healthy()
    must("member", "tolerate", "1", "--dir", first.dir)

    def keep(member, size):
        body = os.urandom(size)
        if id := member.try_send("office-3", body):
            sent[id] = digest(body)
        else:
            time.sleep(0.002)

    def repeat(step, count):
        stop = threading.Event()
        threads = [
            threading.Thread(target=lambda: [step() for _ in iter(stop.is_set, True)], daemon=True)
            for _ in range(count)
        ]
        for thread in threads:
            thread.start()
        return lambda: (stop.set(), [thread.join() for thread in threads])

    def collect():
        if ids := [entry["id"] for entry in reader.get("/v1/inbox?wait_s=1").get("messages", [])]:
            reader.call("POST", "/v1/collect", json.dumps({"ids": ids}))

    def chat():
        for _ in range(3):
            third.try_send("office-2", os.urandom(6000))
        keep(third, 6000)
        time.sleep(0.02)

    # A backlog, so that reading its copies takes member 3 a moment, as it would a real hub.
    for _ in range(20):
        keep(third, 8_000_000)
    stop_collecting = repeat(collect, 1)
    # The log is otherwise purged every 5 s, and it is a matter of luck whether member 3 replays it.
    for _ in range(2):
        net.add(start=False)
    stop_chat = repeat(chat, 2)
    time.sleep(2)
    third.signal(signal.SIGSTOP)
    time.sleep(0.05)
    subprocess.run(["cp", "-a", third.data, copy], check=True)
    third.signal(signal.SIGCONT)
    time.sleep(4)
    third.kill()
    stop_chat()
    if "--keep-bodies" in sys.argv:
        (third.data / "bodies").rename(copy / "bodies")
    if not CONTROL:
        shutil.rmtree(third.data)
        copy.rename(third.data)
    stop_keeping = repeat(lambda: (keep(first, 6000), keep(third, 6000)), 4)
    third.launch()
    until(third.serves, 60, "member 3 did not come back")
    time.sleep(0.5)
    stop_keeping()
    net.healthy()
    stop_collecting()
    time.sleep(4)
    say(len(sent), "messages wait for office-3")
    for member in first, second:
        say("failures_to_spare:", net.healthy()["failures_to_spare"], "so", member.dir.name, "loses its disk")
        member.wipe()
        time.sleep(1)
    net.healthy()
    if lost := net.deliver(net.offices[2], sent):
        return f"of {len(sent)} accepted messages, these were lost within failures_to_spare: {lost}"


run(test)
