"""A sheet that was typed by hand has ditto marks in a column left of the key. The import exits 0 without the office in
the first of those rows. Control: the country is written out.
"""

from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net, ditto = Deployment(), "DRC" if CONTROL else '"'
    net.found(each=1)
    rows = [
        f"{country},{name},{net.init_office(name)}"
        for country, name in (("DRC", "Goma"), (ditto, "Bunia"), (ditto, "Beni"))
    ]
    Path("offices.csv").write_text("\n".join(["country,name,key", *rows, ""]))
    done = net.cli("delegate", "import", "--dir", "delegate", "offices.csv", must=False, show=True)
    if done.returncode == 0 and not net.office_in("delegate", "Bunia"):
        return "the import exited 0 without Bunia"


run(test)
