"""An export is linked into the drop folder and accepted. Its writer then adds to it, before the recipient has it.
It must not end in `sent`, also if the connector has restarted meanwhile.

--control: nothing is added.
"""

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder, export = net.offices, net.home / "drop", net.home / "stock.csv"
    hq.stop()
    export.write_bytes(b"item,count\n")
    (out_folder(folder, hq) / export.name).hardlink_to(export)
    connector = start_folder(field, folder)
    until(lambda: list(folder.glob("sending/*/.id")), 60, "the file was not accepted")
    connector.kill()
    connector.wait()
    if not CONTROL:
        with open(export, "ab") as file:
            file.write(b"tents,2\n")
    start_folder(field, folder)
    hq.start()
    sent, failed = (folder / tray / export.name for tray in ("sent", "failed"))
    until(lambda: sent.exists() or failed.exists(), 120, "the file's job did not end")
    ((_, body),) = hq.take(1, 60)
    if sent.exists() != (body == export.read_bytes()):
        return f"{body} has arrived of {export.read_bytes()}, and the file is in `sent`: {sent.exists()}"


run(test)
