"""A large file has left for an office that is then silent for a year, so it fails with
`maybe_delivered`. The same `send` must not send it again, nor exit 0 (P3, P73, P75).

--control: it is not repeated.
"""

import os
import time

from rig.clocks import Calendar
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Calendar(offices=3)
    (a, b, box), path = net.offices, net.home / "file"
    b.use_mailbox(box, a)
    path.write_bytes(os.urandom(10 * MIB))
    send = ["send", "--to", b.name, "--channel", "c", path]
    a.await_state(a.cli(*send, "--wait", "--timeout", "1").out, "held")
    a.stop()
    box.stop()
    net.set_day(365)
    time.sleep(3)
    a.start()

    def in_doubt():
        return [it.get("maybe_delivered") for it in a.get("/v1/messages?channel=c")["messages"]]

    until(lambda: in_doubt() == [True], 90, "it is not in doubt")
    codes = [a.cli(*send, show=True).returncode for _ in range(0 if CONTROL else 2)]
    if len(in_doubt()) != 1 or any(code != 4 for code in codes):
        return f"a file that may have been delivered now is {len(in_doubt())} messages, and `send` exits {codes}"
    need(a.cli(*send, "--key", "anew").returncode == 0 and len(in_doubt()) == 2, "a key does not send it")


run(test)
