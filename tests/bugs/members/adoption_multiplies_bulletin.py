"""A bulletin of 5 MiB is queued for 20 offices that are off. Its sender then grows to three members.

--control: the bulletin is sent after the growing.
"""

import os
from pathlib import Path

from rig.deployment import Deployment, api
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found()
    for name in ["HQ", *(f"Camp-{number}" for number in range(20))]:
        net.enrol(name)
    net.run("HQ")

    def send_bulletin():
        need(api("HQ", "POST", "/v1/bulletins", os.urandom(5 * MIB))[0] == 202, "the bulletin was refused")

    if not CONTROL:
        send_bulletin()
    members = net.grow("HQ")
    if CONTROL:
        send_bulletin()

    def sizes():
        return [Path(member, "data/bodies").stat().st_size // MIB for member in members]

    if within(lambda: sum(sizes()) > 60, 20):
        return f"one bulletin of 5 MiB takes {sizes()} MiB at the members"


run(test)
