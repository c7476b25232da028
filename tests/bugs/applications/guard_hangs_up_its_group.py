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
    script = f'sleep 600 & kill -{"CONT" if CONTROL else "STOP"} $!; "$@"; exit'
    recv = hq.command("recv", "--wait", "--exec", "sleep 1")
    if code := spawn(["env", "--default-signal=HUP", "sh", "-c", script, "sh", *recv], start_new_session=True).wait(
        120
    ):
        return f"the script has ended with {code}"


run(test)
