"""A send is accepted, its recipient is renamed, and the very same request is repeated under its idempotency key. It
gets 404, as if it had never been accepted, and is delivered all the same. Control: no rename.
"""

from rig.deployment import Deployment, inbox, post
from rig.verdict import CONTROL, run, until


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ", "Goma")
    first = post("HQ", "Goma", b"x", key="k")
    if not CONTROL:
        net.cli("delegate", "rename", "--dir", "delegate", "Goma", "Nord-Kivu", "--office", "HQ")
    again = post("HQ", "Goma", b"x", key="k")
    if (
        first[0] == 202
        and until(lambda: inbox("Goma"), 20, "not delivered", step=0.2)
        and again[1].get("id") != first[1]["id"]
    ):
        return f"the repeat of a send that was delivered gets {again}"


run(test)
