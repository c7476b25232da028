"""A download stalls just after its first bytes. Firefox then keeps it under a random name, while an empty file holds
its place. Each file appears whole and once (docs/applications.md).

--control: more bytes have come, so it has been renamed after the file.
"""

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    out, arrived = net.home / "office-1/out/office-2", net.home / "office-2/in/office-1"
    out.mkdir(parents=True)
    part = out / ("report.f4MXvFOy.zip.part" if CONTROL else "urBbVCh-.zip.part")
    with open(part, "w") as download:
        (out / "report.zip").touch()
        (out / "later").write_text("later")
        for office in net.offices:
            spawn(office.command("folder", net.home / office.name))
        until((arrived / "later").exists, 120, "a later file did not arrive")
        download.write("the report")
    part.rename(out / "report.zip")
    until(lambda: any(it.read_text() for it in arrived.glob("report*")), 120, "the download did not arrive")
    if not (arrived / "report.zip").read_text():
        return "the recipient's report.zip is empty, and the true one has another name"


run(test)
