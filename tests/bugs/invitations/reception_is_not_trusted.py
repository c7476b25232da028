"""A reception that has lost or damaged its files, is crowded by strangers or hangs costs only time, and holds up no
revocation. An office and the delegate reach it through a proxy.
"""

import os
import shutil
import signal
import socket
import threading
from contextlib import suppress
from pathlib import Path

from rig.inviting import RECEPTION, Agency, bytes_in
from rig.program import PROGRAM, spawn
from rig.verdict import run, until, within

HIDDEN = "reception.invalid:443"


def proxy(asked):
    """Only this knows where HIDDEN is."""
    listener = socket.create_server(("127.0.0.1", 3128))

    def pipe(source, sink):
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def serve():
        while True:
            near, _ = listener.accept()
            asked.append(near.recv(4096).split()[1].decode())
            far = socket.create_connection(("127.0.0.1", 7380))
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            for ends in (near, far), (far, near):
                threading.Thread(target=pipe, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return "http://127.0.0.1:3128"


def losses(net):
    join, code = net.waiting_join("Goma", net.invite("Goma"))
    net.stop("reception", signal.SIGKILL)
    shutil.rmtree("reception/applications")
    Path("reception/board").write_bytes(Path("reception/board").read_bytes()[:-1] + b"?")
    net.open_reception()
    if not within(lambda: net.delegate("approve", code, must=False).returncode == 0, 90, 0.5) or join.wait(90) != 0:
        return "a join does not outlast the reception's disk"


def crowd(net):
    line, before = net.invite("Bukavu"), bytes_in("reception")
    idle = [socket.create_connection(("127.0.0.1", 7380)) for _ in range(900)]
    for connection in idle[::3]:
        with suppress(OSError):
            connection.sendall(os.urandom(300))
    threads = Path(f"/proc/{net.processes['reception'].pid}/task")
    if not within(lambda: len(list(threads.iterdir())) <= 400, 20) or bytes_in("reception") != before:
        return "strangers make the reception hold too much"
    codes = [net.apply(f"many{n}", line) for n in range(4)]
    if "too many" not in net.join("many4", line).err or len(bytes_in("reception")) > len(before) + 8192:
        return "one invitation makes the reception hold too much"
    net.delegate("approve", codes[0])
    if any(Path("reception/applications").iterdir()):
        return "settled applications stay"


def has_socket(process):
    # It may close a file between the listing and the look.
    with suppress(FileNotFoundError):
        return any("socket" in str(it.resolve()) for it in Path(f"/proc/{process.pid}/fd").iterdir())


def hang(net):
    net.processes["reception"].send_signal(signal.SIGSTOP)
    stuck = spawn([PROGRAM, "delegate", "invite", "--dir", "delegate", "Kindu"])
    until(lambda: has_socket(stuck), 30, "no call")
    net.delegate("revoke", "Goma", must=False)
    if stuck.poll() is not None or not net.office_in("delegate", "Goma")["revoked"]:
        return "a revocation waits for the reception"
    net.processes["reception"].send_signal(signal.SIGCONT)
    stuck.wait(60)


def through_a_proxy(net):
    url = proxy(asked := [])
    net.delegate("reception", HIDDEN, "--proxy", url)
    line = net.invite("Uvira")
    code = net.join("Uvira", line, HTTPS_PROXY=url).said.get("code")
    if not code or net.delegate("approve", code).returncode or net.join("Uvira", line, "--proxy", url).returncode:
        return "a join does not pass the proxy"
    if set(asked) != {HIDDEN} or url not in Path("Uvira/settings.toml").read_text():
        return "the office does not keep its proxy"
    net.delegate("reception", RECEPTION)


def test():
    net = Agency()
    return losses(net) or crowd(net) or hang(net) or through_a_proxy(net)


run(test)
