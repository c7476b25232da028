"""Two of three offices start with no witnesses. The auditor may know why for only one, so the report must name each,
and not the third. An altered export beside theirs must still fail the audit.

--control: only one crashes.
"""

from pathlib import Path

from rig.audit import audit
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=3, relays=48)
    a, b, c = net.offices
    b.greet(a)
    c.greet(a)
    a.cli("roster export", "roster")
    crashed = net.offices[: 1 if CONTROL else 2]
    for office in crashed:
        office.kill()
        office.start()
        office.ready()
    names = [office.name for office in net.offices]
    for office in net.offices:
        must("audit", "export", "--dir", office.dir, "--out", office.name)

    report = audit(*names)
    doubted = [export["office"] for export in report["exports"] if export["verdict"] == "cannot_tell"]
    if report["verdict"] != "cannot_tell" or doubted != [office.name for office in crashed]:
        return f"the verdict is {report['verdict']}, and in doubt are {doubted}"
    text = Path(a.name).read_text()
    for name, altered in ("its doubt", text.replace('"unwitnessed_at"', '"x"')), ("its end", text[:-200]):
        Path(a.name).write_text(altered)
        if audit(*names)["verdict"] != "fails":
            return f"an export that has lost {name} does not fail"


run(test)
