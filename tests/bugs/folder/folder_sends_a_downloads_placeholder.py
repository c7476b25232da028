"""A slow download goes to NAME.part, while an empty NAME holds its place. Each file appears whole and once
(docs/applications.md).

--control: there is no placeholder.
"""

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    out, arrived = net.home / "office-1/out/office-2", net.home / "office-2/in/office-1"
    out.mkdir(parents=True)
    for office in net.offices:
        spawn(office.command("folder", net.home / office.name))
    with open(out / "report.pdf.part", "w") as download:
        if not CONTROL:
            (out / "report.pdf").touch()
        (out / "later").write_text("later")
        until((arrived / "later").exists, 60, "a later file did not arrive")
        download.write("the report")
    (out / "report.pdf.part").rename(out / "report.pdf")
    until(lambda: any(it.read_text() for it in arrived.glob("report*")), 60, "the download did not arrive")
    if not (arrived / "report.pdf").read_text():
        return "the recipient's report.pdf is empty, and the true one has another name"


run(test)
