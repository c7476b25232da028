# Takes minutes.
"""Member 3's machine is gone, and member 2 has restarted and waits. `member replace 3 --lose-mail` makes member 1
restart by itself. If that is slow, the command is refused and makes no folder. Member 3 is removed all the same, so the
repeat is refused too.

Member 3 is silent (stopped, as a machine without power is). Member 1 is paused for 4 s when it logs that it starts
again. It is a race, so this tries up to eight times. --control: member 1 is not paused.
"""

import json
import shutil
import signal
import threading
import time

from rig.network import Network
from rig.program import cli
from rig.verdict import CONTROL, run, until, within


def attempt(net, members, delay):
    first, second, third = members
    for member in members:
        shutil.rmtree(member.dir)
        shutil.copytree(f"{member.dir}.kept", member.dir)
        member.log.write_text("")
        member.launch()

    def listing():
        return json.loads(cli("member", "list", "--json", "--dir", second.dir).stdout or "{}")

    until(lambda: all(member.serves() for member in members), 40, "the group does not serve")
    third.signal(signal.SIGSTOP)
    second.kill()
    second.launch()
    time.sleep(delay)
    ended = threading.Event()

    def slow_restart():
        if within(lambda: ended.is_set() or "starts again" in first.logged(), 30, 0.001) and not ended.is_set():
            first.signal(signal.SIGSTOP)
            time.sleep(4)
            first.signal(signal.SIGCONT)

    pauser = threading.Thread(target=(lambda: None) if CONTROL else slow_restart)
    pauser.start()

    def replace():
        return cli("member", "replace", 3, "--dir", second.dir, "--out", net.home / f"new-{delay}", "--lose-mail")

    result = replace()
    ended.set()
    pauser.join()
    print("replace: exit", result.returncode, result.err)
    if result.returncode:
        within(lambda: len(listing().get("members", [])) == 2, 30)
        if (again := replace()).returncode:
            return f"replace said {result.err!r}, removed the member anyway, and then said {again.err!r}"


def test():
    net = Network(offices=1, relays=12, members=3)
    members = net.offices[0].members
    net.down()
    for member in members:
        shutil.copytree(member.dir, f"{member.dir}.kept")
    end = time.monotonic() + 100
    for n in range(8):
        if bug := attempt(net, members, 0.5 + 0.55 * n):
            return bug
        for member in members:
            member.kill()
        if time.monotonic() > end:
            break


run(test)
