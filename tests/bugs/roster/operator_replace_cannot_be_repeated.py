"""`operator replace` meets a full disk, or is killed, on the relay's host. The same command then fails for good. After
a power cut that follows a success, it says that the folder "already holds another relay". --control: no fault.
"""

from rig.network import Network
from rig.power import Disk
from rig.program import cli
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=1, relays=12)
    wrong = []
    for slot, (name, faults) in enumerate(
        {
            "a full disk": dict(at=3, kind="enospc+"),
            "a kill": dict(at=3, kind="kill"),
            "a power cut after exit 0": {},
        }.items()
    ):
        host = net.home / f"host-{slot}"
        (host / "relay").mkdir(parents=True)
        disk = Disk(host)
        command = "operator", "replace", "--dir", net.keys / f"operator-{slot + 1}", "0", "--relay-dir", host / "relay"
        first = cli(*command, **({} if CONTROL else disk.env(**faults)))
        if not faults and not CONTROL:
            disk.cut(names=True)
        again = cli(*command)
        print(f"{name}: exit {first.returncode}, then {again.returncode} {again.err}")
        wrong += [name] if again.returncode else []
    return wrong and f"the repeat fails after {wrong}"


run(test)
