"""Squid as docs/gateways.md sets it up, each on a host of its own, and a site whose provider filters what it sends."""

import asyncio
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import threading
from pathlib import Path

from .deployment import Deployment
from .inviting import is_listening
from .office import Office
from .program import PROGRAM, spawn
from .proxy import carry
from .verdict import need, until

GUIDE = (Path(__file__).resolve().parents[3] / "docs/gateways.md").read_text()
PASSWORD, SITE, FILTER_PORT = "s3cr3t-w0rd", 4242, 7199
PUBLIC, RELAYS, RECEPTION = "203.0.113.1", "relays.example", "join.agency.example:7380"
GATEWAYS = {"one.example": "198.51.100.2", "two.example": "198.51.100.6"}
PROVIDER = f"""table ip provider {{
    set silent {{ type ipv4_addr; }}
    chain cut {{ type filter hook output priority -250; meta skgid {SITE} ip daddr @silent drop; }}
    chain lookups {{ type filter hook output priority 0; meta skgid {SITE} udp dport 53 counter drop; }}
    chain out {{ type nat hook output priority -100
        meta skgid {SITE} ip daddr != 127.0.0.0/8 meta l4proto tcp redirect to :{FILTER_PORT}; }}
}}"""


def shell(script, prefix=(), **env):
    done = subprocess.run([*prefix, "bash", "-ec", script], capture_output=True, text=True, env=os.environ | env)
    need(done.returncode == 0, f"{script} failed: {done.stderr}")
    return done.stdout


def printed(words):
    """The guide's block that has these words."""
    blocks = re.findall(r"```\w+\n(.*?)```", GUIDE, re.S)
    return next(it for it in blocks if words in it).replace("PASSWORD", PASSWORD)


def client(name):
    address = Path(name, "settings.toml").read_text().split('api = "')[1].split('"')[0]
    return Office(name, name, address, Path(name, "token").read_text().strip(), Path())


class Provider:
    """All the site's TCP passes it. It drops a connection whose hello names the product."""

    def __init__(self):
        self.hosts, self.dropped, self.hellos = set(), 0, []
        subprocess.run(["nft", "-f", "-"], input=PROVIDER, text=True, check=True)
        self.one_way_s, self.does_filter = 0, True
        server = socket.create_server(("127.0.0.1", FILTER_PORT))
        threading.Thread(target=asyncio.run, args=[self.serve(server)]).start()

    async def serve(self, server):
        await (await asyncio.start_server(self.connect, sock=server, backlog=1024)).serve_forever()

    async def connect(self, near_in, near_out):
        original_destination = near_out.get_extra_info("socket").getsockopt(socket.SOL_IP, 80, 16)
        host, port = socket.inet_ntoa(original_destination[4:8]), int.from_bytes(original_destination[2:4])
        self.hosts.add(host)
        with contextlib.closing(near_out), contextlib.suppress(OSError):
            # For TCP's own handshake, and the hello's way.
            await asyncio.sleep(3 * self.one_way_s)
            if not (hello := await near_in.read(65536)):
                return
            if self.does_filter and b"splitmesh" in hello:
                self.dropped += 1
                return
            self.hellos.append(hello)
            far_in, far_out = await asyncio.open_connection(host, port)
            far_out.write(hello)
            await asyncio.gather(carry(near_in, far_out, self.one_way_s), carry(far_in, near_out, self.one_way_s))

    def lookups(self):
        return int(re.search(r"packets (\d+)", shell("nft list chain ip provider lookups"))[1])

    def silence(self, gateway, is_on=True):
        shell(f"nft {'add' if is_on else 'delete'} element ip provider silent {{ {gateway.address} }}")


class Gateway:
    def __init__(self, name):
        self.name, self.address, self.dir = name, GATEWAYS[name], Path(name).resolve()
        self.url = f"https://{name}:443"
        self.dir.mkdir()
        host = spawn(["unshare", "--net", "--mount", "sleep", "infinity"])
        until(lambda: Path(f"/proc/{host.pid}/comm").read_text() == "sleep\n", 30, "a gateway has no host")
        self.on_host = ["nsenter", "--net", "--mount", "--target", str(host.pid)]
        router = re.sub(r"\d+$", lambda last: str(int(last[0]) - 1), self.address)
        shell(f"""ip link add {name[:3]} type veth peer name eth0 netns {host.pid}
            ip address add {router}/30 dev {name[:3]}; ip link set {name[:3]} up""")
        shell(
            f"""ip link set lo up; ip address add {self.address}/30 dev eth0; ip link set eth0 up
            ip route add default via {router}; mount --bind {self.dir} /etc/squid
            for it in /run /dev/shm /var/log/squid /var/spool/squid; do mount -t tmpfs scratch $it; done""",
            self.on_host,
        )
        shell(printed("openssl req").replace("one.example", name), self.on_host)
        (self.dir / "squid.conf").write_text(printed("https_port"))

    def start(self):
        (self.dir / "allowed").write_text(Path("allowed").read_text())
        shell("rm -f /run/squid.pid", self.on_host)
        with open(f"{self.name}.log", "ab") as log:
            self.process = spawn([*self.on_host, "/usr/sbin/squid", "-N", "-d1"], stdout=log, stderr=log)
        until(lambda: is_listening(f"{self.address}:443"), 60, f"{self.name} does not listen")

    def kill(self):
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()


class Filtered(Deployment):
    """Headquarters and the relays run. A command under `at_site` knows only gateways' names, and passes `provider`."""

    def __init__(self, **shape):
        super().__init__()
        for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
            del os.environ[name]
        known = "127.0.0.1 localhost\n" + "".join(f"{address} {name}\n" for name, address in GATEWAYS.items())
        Path("site-hosts").write_text(known)
        Path("hosts").write_text(f"{known}{PUBLIC} {RELAYS} {RECEPTION.split(':')[0]}\n")
        Path("resolv.conf").write_text("nameserver 127.0.0.1\n")
        shell(f"""ip address add {PUBLIC}/32 dev lo
            mount --bind hosts /etc/hosts; mount --bind resolv.conf /etc/resolv.conf""")
        hide = f'mount --bind {Path("site-hosts").resolve()} /etc/hosts && exec "$@"'
        self.at_site = [*"unshare --mount sh -c".split(), hide, *f"sh setpriv --regid {SITE} --clear-groups".split()]
        self.provider = Provider()
        self.found(host=lambda _: RELAYS, **shape)
        self.enrol("HQ")
        self.run("HQ")
        self.list_allowed()
        self.gateways = [Gateway(name) for name in GATEWAYS]
        for gateway in self.gateways:
            gateway.start()
        Path("gateways.pem").write_text("".join((it.dir / "gateway.pem").read_text() for it in self.gateways))

    def list_allowed(self, source="HQ"):
        self.as_printed("roster show", OFFICE=source)

    def as_printed(self, words, prefix=(), **env):
        return shell(
            "set -o pipefail\n" + printed(words), prefix, PATH=f"{Path(PROGRAM).parent}:{os.environ['PATH']}", **env
        )

    def seen_by(self, office):
        """Each gateway's links and failure."""
        status = json.loads(self.cli("status", "--dir", office, "--json", must=False).out or "{}")
        return [(it["links"], it["failure"]) for it in status.get("gateways", [])] or [(0, None)] * len(GATEWAYS)
