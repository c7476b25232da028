"""An office's disk is too full for it to take any mail. Its `doctor`, its status and the fleet view all say that it is
well.

Another program has left 100 MiB of a 1 GiB disk free. --control: it leaves 300 MiB.
"""

import json

from rig.disks import fill, small_disk
from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2)
    observer, office = net.offices
    office.stop()
    small_disk(office, 1024)
    fill(office, leave_mib=300 if CONTROL else 100)
    must("delegate", "observer", "--dir", net.keys / "delegate", observer.name, "--office", observer.dir)
    office.start()
    office.ready()
    observer.ready()
    sent = [observer.send(office, b"ten bytes!", query) for query in ("", "&priority=urgent")]
    if within(lambda: all(observer.state(id) == "delivered" for id in sent), 25):
        return None
    print("at the sender:", [(it["state"], it.get("reason")) for it in map(observer.message, sent)])
    doctor = json.loads(cli("doctor", "--json", "--dir", office.dir).stdout)
    signs = [
        it["problem"] or it["warning"]
        for it in doctor["findings"]
        if it["problem"] or it["warning"] not in (None, "key_beside_data", "costly_fleet")
    ]
    row = next(it for it in observer.get("/v1/fleet")["offices"] if it["name"] == office.name)
    print(cli("doctor", "--dir", office.dir).out, must("fleet", "--dir", observer.dir), sep="")
    if not signs or not row.get("trouble"):
        return (
            f"the office takes no mail, urgent included; doctor: healthy={doctor['healthy']}, findings={signs}; "
            f"fleet: trouble={row.get('trouble')}"
        )


run(test)
