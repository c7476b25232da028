"""A proxy refuses the office's password. For one relay it answers 403 before it looks at the login, as a rule on ports
does. The office must still try that password only after a growing pause. --control: it answers 407 for all.
"""

import time

from rig.network import Network
from rig.proxy import far_proxy
from rig.verdict import CONTROL, run, until


def test():
    office, ports, answers = Network(offices=2, relays=48).offices[0], [], []

    def refusal(port):
        ports.append(port)
        answers.append(403 if port == ports[0] and not CONTROL else 407)
        return answers[-1]

    office.restart(far_proxy(7599, 0, refusal=refusal).replace("//", "//office:password@"))
    until(lambda: 407 in answers, 30, "the office does not dial")
    time.sleep(20)
    if answers.count(407) > 10:
        return f"the office tries the refused login {answers.count(407)} times in 20 s"


run(test)
