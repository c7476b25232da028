"""Two `recv --exec` share a channel, and no message is with both their commands at once.

While the first one's command works, an office of one machine restarts. At another office, the first one's member hangs.

--control: no fault.
"""

import os
from pathlib import Path
from signal import SIGSTOP

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within

COMMAND = 'flock -n -E 9 "$NAME.lock" sh -c "echo began >>$NAME; sleep 600"; [ $? = 9 ] && echo both >>$NAME; exit 1'


def test():
    net, wrong = Network(offices=2, relays=48, members=3), []
    net.ready()
    (member, fellow, _), plain = net.members, net.offices[1]
    os.chdir(net.home)
    for name, sender, first, second in [("restart", member, plain, plain), ("hang", plain, member, fellow)]:
        sender.await_state(sender.send(first, b"stock: 7"), "delivered")
        (log := Path(name)).touch()
        for office in first, second:
            spawn(office.command("recv", "--follow", "--exec", f"NAME={name}; {COMMAND}"))
            until(log.read_text, 60, "the command is not run")
        if not CONTROL:
            first.restart() if name == "restart" else first.signal(SIGSTOP)
        passes_on = name == "hang" and not CONTROL
        within(lambda log=log: len(log.read_text().split()) > 1, 90 if passes_on else 5)
        if "both" in (words := log.read_text().split()) or (passes_on and len(words) < 2):
            wrong.append(f"after a {name}, the commands said {words}")
    return "; ".join(wrong)


run(test)
