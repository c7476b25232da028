"""`send --key K FILE`, repeated after FILE has grown past 8 MiB, sends a second message and is not refused."""

from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    path = net.home / "stock.csv"

    def send():
        return sender.cli("send", "--to", office.name, "--key", "stock-week-14", "--wait", path)

    path.write_bytes(b"a" * ((7 if CONTROL else 8) << 20))
    first = send()
    need(first.returncode == 0, "not sent")
    path.write_bytes(path.read_bytes() + b"one more row\n")
    second = send()
    saved = office.cli("recv", "--out", net.home / "out").stdout.split()
    print(first.stdout, second.returncode, second.stdout, second.stderr, len(saved), "saved")
    if len(saved) > 1:
        return f"one key gave two ids and {len(saved)} files, and the second send exited {second.returncode}"


run(test)
