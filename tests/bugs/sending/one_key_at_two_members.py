"""Two bulletins, to different sites and under one key, reach two members at once. One must get 409. Control: one after
the other.
"""

from concurrent.futures import ThreadPoolExecutor

from rig.deployment import Deployment, api
from rig.verdict import CONTROL, run

SITES = "Kivu", "Sahel"


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    for site in SITES:
        net.enrol(f"{site}-office", "--site", site)
    net.run("HQ")
    members = net.grow("HQ")

    def send(member, site, key):
        return api(member, "POST", f"/v1/bulletins?site={site}", b"curfew", {"Idempotency-Key": key})[0]

    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        for key in range(30):
            if list(pool.map(send, members, SITES, [str(key)] * 2)) == [202, 202]:
                return "of two bulletins under one key, both went"


run(test)
