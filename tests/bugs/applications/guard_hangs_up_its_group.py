"""A script with a session of its own, as under systemd, runs `recv --exec` beside a process that is paused. Handling a
message must signal neither.

--control: nothing is paused.
"""

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    field.send(hq, b"form")
    signal, state = ("CONT", "S") if CONTROL else ("STOP", "T")
    script = f'sleep 600 & kill -{signal} $!; "$@" && grep -q "^State:.{state}" /proc/$!/status'
    recv = hq.command("recv", "--wait", "--exec", "sleep 1")
    if code := spawn(["sh", "-c", script, "sh", *recv], start_new_session=True).wait(120):
        return f"the script or its paused process was signalled, and it has ended with {code}"


run(test)
