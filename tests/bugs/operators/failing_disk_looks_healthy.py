"""Every write and sync of an office fails with EIO, so it refuses every send. Its status, log and fleet report show
nothing.

--bodies: only those of the file `bodies` fail, and `doctor` must see it too. --control: the disk is sound.
"""

import json
import sys
import time

from rig.disks import faulty
from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    observer, office = net.offices
    must("delegate", "observer", "--dir", net.keys / "delegate", observer.name, "--office", observer.dir)
    office.stop()
    flag = net.home / "failing"
    disk = faulty(office.data, **{"while": flag}, **({"only": "data/bodies"} if "--bodies" in sys.argv else {}))
    office.start(**disk)
    office.ready()
    time.sleep(5)
    if not CONTROL:
        flag.touch()
    answers = []
    for _ in range(25):
        status, reply = office.call("POST", f"/v1/messages?to={observer.name}", b"hello")
        answers.append((status, json.loads(reply).get("error")))
        time.sleep(1)
    status = office.get("/v1/status")
    row = next(it for it in observer.get("/v1/fleet")["offices"] if it["name"] == office.name)
    seen = {
        "can_send": status["can_send"],
        "write_error": status["store"].get("write_error"),
        "fleet trouble": row.get("trouble"),
        "doctor": cli("doctor", "--dir", office.dir, **disk).returncode,
    }
    print(set(answers), seen, "errors logged:", office.logged().count('"ERROR"'))
    if all(status != 202 for status, _ in answers) and (
        seen["can_send"] or not seen["fleet trouble"] or not seen["doctor"]
    ):
        return f"25 sends in 25 s got {set(answers)}, with {seen}"


run(test)
