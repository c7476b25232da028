"""No deadline passes early, "whatever clocks, pauses and jammers do" (docs/promises.md). A virtual machine is moved to
a host whose clock is three hours ahead, and all its clocks jump by that much. Two notes with a deadline of two hours
wait for an office that is off. The second was accepted with no link. The relays' clocks are right.

--control: nothing jumps.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.times import HOUR, World
from rig.verdict import CONTROL, run, until


def test():
    net = World(offices=2)
    machine, hq = net.offices
    hq.greet(machine)
    hq.stop()
    ids = [machine.send(hq, b"a note", "&deadline_s=7200")]
    # Its deadline is then in network time.
    time.sleep(30)
    net.signal_relays(SIGSTOP)
    ids.append(machine.send(hq, b"a note", "&deadline_s=7200"))
    machine.signal(SIGSTOP)
    for move in (net.skew, net.add_uptime, net.add_monotonic):
        move(machine, 0 if CONTROL else 3 * HOUR)
    machine.signal(SIGCONT)
    time.sleep(5)
    net.signal_relays(SIGCONT)
    hq.start()
    until(lambda: {*map(machine.state, ids)} <= {"delivered", "failed"}, 120, "the notes do not settle")
    if {*map(machine.state, ids)} != {"delivered"}:
        return f"mail with a deadline of two hours reads {[*map(machine.fate, ids)]}"


run(test)
