"""A proxy refuses an office's password, and `doctor` is run. Many directories lock an account after ten such tries.

--control: the proxy accepts it.
"""

from rig.network import Network
from rig.proxy import far_proxy
from rig.verdict import CONTROL, need, run


def test():
    office, answers = Network(offices=2, relays=48).offices[0], []

    def accepts_login():
        answers.append(CONTROL)
        return CONTROL

    office.stop()
    office.configure(far_proxy(7599, 0, accepts_login=accepts_login).replace("//", "//office:password@"))
    need(("proxy_login" in office.cli("doctor", "--json").out) != CONTROL, "`doctor` names another cause")
    if answers.count(False) >= 10:
        return f"`doctor` tries the refused login {answers.count(False)} times"


run(test)
