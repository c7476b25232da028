# Expected to fail: gets the bulletins of ['kivu']
"""An office that has once signed its own card keeps its first site for good. The import says "1 changed" and
"Published", and the old site's bulletins go on reaching it, while the new site's do not. Control: its `links`
setting agrees with its row, so it signs no card.
"""

import time
from pathlib import Path

from rig.deployment import Deployment, api, inbox
from rig.node import configure
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    for folder, site in (("HQ", "europe"), ("Goma", "kivu"), ("Bukavu", "kivu"), ("Bunia", "ituri")):
        net.enrol(folder, "--site", site)
    if not CONTROL:
        configure("Goma", "links = 100")
    net.run("HQ", "Goma")
    until(lambda: CONTROL or net.office_in("HQ", "Goma")["links"] == 100, 60, "Goma signed no card", step=0.2)
    Path("offices.csv").write_text(f"name,key,site\nGoma,{net.office_in('HQ', 'Goma')['key']},ituri\n")
    if net.cli(
        "delegate", "import", "--dir", "delegate", "offices.csv", "--office", "HQ", must=False, show=True
    ).returncode:
        return None
    net.stop("Goma")
    net.start("Goma")
    net.ready("Goma")
    within(lambda: net.office_in("HQ", "Goma")["site"] == "ituri", 30, step=0.2)
    for site in ("kivu", "ituri"):
        api("HQ", "POST", f"/v1/bulletins?site={site}&subject={site}", b"x")
    time.sleep(5)
    got = [m["subject"] for m in inbox("Goma")]
    if got != ["ituri"]:
        return f"Goma was moved from kivu to ituri, and gets the bulletins of {got}"


run(test)
