"""North and south turn out to have one owner, and are removed while Goma is off. Their relays never hear of that, and
go on confirming the old rules. Goma starts with every relay in reach, theirs 20 ms away and the others 450 ms, and
sends shares to both before it has the charter. Control: their relays are switched off after the removal. With
--full, the default policy and 60 relays.
"""

import collections
import queue
import socket
import sys
import threading
import time

from rig.deployment import Deployment, post, state
from rig.node import configure
from rig.verdict import CONTROL, run, until, within

sent_to = collections.Counter()  # bytes, by port


def delaying_proxy(port, delay_to):
    """An HTTP proxy to loopback that delays each way."""

    def pump(source, sink, delay):
        line = queue.Queue()

        def read():
            try:
                while data := source.recv(65536):
                    line.put((time.monotonic() + delay, data))
            except OSError:
                pass
            line.put((time.monotonic() + delay, b""))

        threading.Thread(target=read, daemon=True).start()
        try:
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.monotonic()))
                if not data:
                    return sink.shutdown(socket.SHUT_WR)
                sink.sendall(data)
                sent_to[sink.getpeername()[1]] += len(data)
        except OSError:
            pass

    def serve(client):
        try:
            head = b""
            while not head.endswith(b"\r\n\r\n"):
                head += client.recv(1) or b" :0 \r\n\r\n"
            to = int(head.split()[1].split(b":")[-1])
            delay = delay_to(to)
            time.sleep(2 * delay)  # TCP's handshake
            relay = socket.create_connection(("127.0.0.1", to))
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        except (OSError, ValueError, IndexError):
            return client.close()
        for s in (client, relay):
            s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=pump, args=(client, relay, delay), daemon=True).start()
        pump(relay, client, delay)

    server = socket.create_server(("127.0.0.1", port), backlog=512)

    def accept():
        while True:
            threading.Thread(target=serve, args=(server.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def test():
    net = Deployment()
    full = "--full" in sys.argv
    net.found(("north", "south", "east", "west", "mid"), 12 if full else 6, None if full else (2, 1))
    for folder in ("HQ", "Goma"):
        net.enrol(folder, "--blocked", "none")
    near, far = 0.02, 0.45
    delaying_proxy(8080, lambda port: near if port <= 7400 + 2 * len(net.relays["north"]) else far)
    configure("Goma", 'proxy = "http://127.0.0.1:8080"')
    if full:
        configure("Goma", "uplink_kbit_s = 100000")
        configure("Goma", "downlink_kbit_s = 100000")  # so that it dials all at once
    net.run("HQ", "Goma")
    net.stop("Goma")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    for draft in (["same-owner", "north", "south"], ["remove-operator", "north"], ["remove-operator", "south"]):
        net.cli("network", draft[0], "change.roster", *draft[1:])
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    gone = net.relays["north"] + net.relays["south"]
    if CONTROL:
        for folder in gone:
            net.stop(folder)
    time.sleep(70)  # past the life of any relay's word
    print("charters at their relays:", {net.json("roster", "show", folder)["charter"] for folder in gone})
    sent_to.clear()
    net.start("Goma")
    id = until(lambda: (r := post("Goma", "HQ", bytes(4000)))[0] == 202 and r[1]["id"], 20, "not accepted", step=0.2)
    within(lambda: state("Goma", id)[0] in ("delivered", "failed"), 30, step=0.2)
    m = net.message("Goma", id)
    print(m["state"], m["reason"], m["exposure"])
    z, k = (m["exposure"] or {}).get("z"), (m["exposure"] or {}).get("k", 1)
    counts = {port - 7400: count for port, count in sent_to.items() if 7400 < port < 8000}
    usual = sorted(counts.values())[len(counts) // 4]  # a handshake and some pings
    got = [place for place, count in counts.items() if count > usual + max(4096 // k * 0.8, 600)]
    theirs = sum(place <= len(gone) for place in got)
    if theirs and any(o["operator"] in ("north", "south") for o in (m["exposure"] or {}).get("by_operator", [])):
        return (
            f"mail that was accepted long after the charter left under the old rules: {theirs} relays of the "
            f"removed owner and {len(got) - theirs} others were each sent a share's worth, with z = {z} and k "
            f"= {k}; it ends {m['state']}, {m['reason']}"
        )


run(test)
