"""`member remove` of a running member turns into "it is dead" if it is away for 2 s, and its mail is erased (P110).

A plain office with waiting mail grows to three, and its first machine is then removed, as docs/members.md advises
("add the new one first"). `remove` rightly waits while what only member 1 holds is copied away. Member 1 crashes
meanwhile, and is started again 2 s later (--pause: it is paused for 12 s). No disk is lost or harmed.

--control leaves the crash out.
"""

import os
import signal
import subprocess
import sys
import threading
import time

from rig.group import Group
from rig.office import digest
from rig.program import PROGRAM
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Group(members=1)
    (first,) = net.members
    net.offices[1].stop()
    sent, stop = {}, threading.Event()
    for _ in range(250):
        body = os.urandom(1_000_000)
        sent[first.insist("office-2", body)] = digest(body)

    def trickle():
        while not stop.wait(0.005):
            body = os.urandom(100)
            net.members[-1].try_send("office-2", body, "&channel=notes")

    # It becomes member 1, and the new machine takes a little while to be set up.
    second = net.add(start=False)
    time.sleep(6)
    threading.Thread(target=trickle, daemon=True).start()
    net.members.append(second)
    second.launch()
    net.add()
    listing = net.healthy(0)
    say("all three serve; failures_to_spare:", listing["failures_to_spare"])
    command = [PROGRAM, "member", "remove", "1", "--dir", second.dir]
    removal = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def is_leaving(row):
        return row["id"] == 1 and row["leaving"] and row["phase"] == "serving"

    until(lambda: any(map(is_leaving, net.listing(second)["members"])), 20, "member 1 was not seen to be leaving")
    say("member 1 is serving, and being removed")
    if CONTROL:
        time.sleep(2)
    elif "--pause" in sys.argv:
        first.signal(signal.SIGSTOP)
        time.sleep(12)
        first.signal(signal.SIGCONT)
    else:
        first.kill()
        time.sleep(2)
        first.launch()
    stop.set()
    say("remove:", removal.communicate(timeout=90)[0].strip(), f"(exit {removal.returncode})")
    within(first.is_dead, 10)
    say("bytes left in member 1's data:", sum(it.stat().st_size for it in first.data.rglob("*") if it.is_file()))
    net.members.remove(first)
    if lost := net.deliver(net.offices[1], sent):
        return f"removing a running member that was briefly away lost, of {len(sent)} accepted messages: {lost}"


run(test)
