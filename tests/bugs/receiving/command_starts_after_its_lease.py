"""Two `recv --exec` at two members save each message under its id, and then import it. The first is paused while it
fetches a large message, before it has run any command. The second gets it and saves it. The first goes on during the
import. A pause of the first one's member does the same, but only if that then answers the waiting read with no 503.

--control: the first goes on only after the message is collected.
"""

import os
import signal
from pathlib import Path

from rig.halfway import hold_after
from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.program import family, spawn
from rig.verdict import CONTROL, need, run, say, until

COMMAND = '{ touch $N.began; sleep 1; cat; } >"$SPLITMESH_ID"; touch $N.saved; until [ -e go ]; do sleep 0.1; done'


def test():
    net = Network(offices=2, relays=48, members=3)
    net.ready()
    (first, second, _), sender = net.members, net.offices[1]
    os.chdir(net.home)
    id = deliver(sender, first, body := os.urandom(9 * MIB))

    def work(name, member, env=None):
        with open(f"{name}.err", "w") as log:
            return spawn(member.command("recv", "--follow", "--exec", f"N={name}; {COMMAND}"), stderr=log, env=env)

    held, end_hold = hold_after(4)
    recv = work("first", first, held)
    until(lambda: family(recv.pid)[1:], 60, "the first claims nothing", 0.001)
    recv.send_signal(signal.SIGSTOP)
    end_hold()
    work("second", second)
    until(Path("second.saved").exists, 90, "the second command is not run")
    need(not Path("first.began").exists(), "it was paused too late")
    if CONTROL:
        Path("go").touch()
        sender.await_state(id, "collected")
    recv.send_signal(signal.SIGCONT)
    say(until(Path("first.err").read_text, 60, "the first does not give up"))
    Path("go").touch()
    sender.await_state(id, "collected")
    if (saved := Path(id).read_bytes()) != body:
        return f"the message is collected, and its file has {len(saved)} of {len(body)} bytes"


run(test)
