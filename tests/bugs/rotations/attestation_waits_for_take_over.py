"""Retired keys have voided an office's key by a successor, and a relay's. `attest-stopped` can adopt neither, so it
refuses until each new key has decided, which needs no quorum.
"""

from rig.deployment import Deployment, any_key
from rig.verdict import run


def test():
    net, office = Deployment(), ("--office", "HQ")
    net.found(each=3)
    for folder in ("HQ", "Bunia"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "rotation.roster")
    net.cli("delegate", "succeed", "--dir", "delegate", "Bunia", "--key", any_key(), *office)
    net.cli("delegate", "enrol", "--dir", "delegate", "Uvira", "--key", any_key(), *office)
    net.cli("operator", "vacate", "--dir", "north", 0, *office)
    net.cli("network", "change-operator", "rotation.roster", "north", "--key", net.key("key", "new", "--dir", "north2"))
    net.rotate("rotation.roster")
    net.cli("roster", "update", "--dir", "north2", "rotation.roster")
    for relay in net.all_relays():
        net.stop(relay)

    def attest():
        return net.cli("delegate", "attest-stopped", "--dir", "new-delegate", *office, must=False, show=True)

    for signer, take_over in (
        ("north", ("operator", "take-over", "--dir", "north2")),
        ("delegate", ("delegate", "take-over", "--dir", "new-delegate", "--drop-rest")),
    ):
        done = attest()
        if done.returncode == 0 or signer not in done.err:
            return f"the attestation does not wait for the new key of {signer}"
        net.cli(*take_over, *office, show=True, timeout=200)
    if attest().returncode != 0:
        return "the attestation is refused though both keys have decided"


run(test)
