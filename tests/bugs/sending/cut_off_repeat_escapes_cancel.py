"""A bulletin leaves an office out, and `send` is repeated under its key to reach it. The disk is slow for two seconds,
and that `send` gets Ctrl-C. The bulletin is then cancelled. It must reach nobody, and its report must cover all who
were sent it (P67, P68, P69, P83).

--control: no Ctrl-C.
"""

import signal
import time

from rig.disks import fit_switches, switch
from rig.network import Network
from rig.program import spawn
from rig.strain import fill_channels, free_channels
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=3, relays=48)
    (a, b, c), path = net.offices, net.home / "notice"
    fit_switches(a)
    a.restart()
    c.greet(a)
    b.stop()
    path.write_text("Evacuate.")
    ids = fill_channels(a, c)
    send = ["send", "--to-all", "--key", "k", "--channel", "news", path]
    first = a.cli(*send, show=True)
    need(first.returncode == 4, "nobody is left out")
    free_channels(a, c, ids)
    c.stop()
    time.sleep(5)

    def is_accepted_though_cut_off_after(seconds):
        switch(a, "stall_sync")
        repeat = spawn(a.command(*send))
        time.sleep(seconds)
        if not CONTROL:
            repeat.send_signal(signal.SIGINT)
        time.sleep(0.5)
        switch(a, "stall_sync", False)
        repeat.wait(30)
        return within(lambda: a.get(f"/v1/messages?to={c}&channel=news")["messages"], 10)

    # On a busy machine, the first Ctrl-C can come before the request.
    need(any(map(is_accepted_though_cut_off_after, (1.5, 4, 10))), "the repeat was never accepted")

    a.cli("cancel", first.out, show=True)
    b.start()

    def report():
        return a.get(f"/v1/bulletins/{first.out}")

    until(lambda: "failed" in report()["counts"], 90, "the cancel does not settle")
    code = a.cli("cancel", first.out, show=True).returncode
    c.start()
    if within(c.inbox, 25):
        names = [it["to"] for it in report()["recipients"]]
        return f"{c} got the bulletin after `cancel` exited {code}, and the report has only {names}"


run(test)
