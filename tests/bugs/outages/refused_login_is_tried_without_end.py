"""A proxy refuses an office's password. Many directories lock an account after ten such tries.

Mail must flow again, with no restart, once the proxy accepts it. --control: it does so from the start.
"""

import time

from rig.network import Network
from rig.proxy import far_proxy
from rig.verdict import CONTROL, run, until, within


def test():
    a, b = Network(offices=2, relays=48).offices
    answers, is_accepted = [], CONTROL

    def accepts_login():
        answers.append(is_accepted)
        return is_accepted

    a.stop()
    a.configure(far_proxy(7599, 0, accepts_login=accepts_login).replace("//", "//office:password@"))
    a.launch()
    until(lambda: answers, 60, "the office does not use its proxy")
    time.sleep(10)
    is_accepted = True
    if answers.count(False) >= 10:
        return f"the proxy has refused the login {answers.count(False)} times in 10 s"
    id = b.send(a, b"note")
    if not within(lambda: b.state(id) == "delivered", 240):
        return "mail does not flow, though the proxy accepts the login again"


run(test)
