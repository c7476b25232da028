"""Relays and headquarters in this network namespace, and a field office in another, at the far end of a wire."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from names import NameServer
from wire import Conditions, Wire, open_tun

HOST, HOST_V6 = "198.51.100.1", "2001:db8:1::1"
FIELD, FIELD_V6 = "203.0.113.2", "2001:db8:2::2"
OPERATORS = 12
FIRST_PORT, SECOND_PORT, UPLOAD_PORT = 10_000, 12_000, 9_000


def run(*command: str | Path) -> str:
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command} gave {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def seconds_until(is_done: Callable[[], bool], limit_s: float, since: float | None = None) -> float:
    """Infinite if the limit passes first."""
    since = since or time.monotonic()
    while not is_done():
        if time.monotonic() > since + limit_s:
            return float("inf")
        time.sleep(0.02)
    return time.monotonic() - since


class World:
    """It must be made in new network, mount and process namespaces, whose end takes all of it away."""

    def __init__(self, binary: Path, jammer: Path, out: Path, relays: int, congestion_control: str | None) -> None:
        self.binary, self.jammer, self.out, self.relay_count = binary, jammer, out, relays
        # So many relays forward nothing.
        self.jammers = 0
        self.relays: list[subprocess.Popen[bytes]] = []
        self._sent = self._uploads = 0
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        self._in_field = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        tuns = open_tun("office"), open_tun("internet")
        run("ip", "link", "set", "office", "netns", str(holder.pid))
        for line in ["link set lo up", "link set internet up txqueuelen 10000"]:
            run("ip", *line.split())
        for host, field in [(HOST, "203.0.113.0/24"), (HOST_V6, "2001:db8:2::/64")]:
            run("ip", "address", "add", host, "dev", "lo")
            run("ip", "route", "add", field, "dev", "internet")
        for line in ["link set lo up", "link set office up txqueuelen 10000"]:
            self.field_ip(line)
        self.field_ip(f"address add {FIELD} dev office")
        self.field_ip(f"address add {FIELD_V6} dev office nodad")
        self.field_ip(f"route add {HOST} dev office")
        self.field_ip(f"route add {HOST_V6} dev office")
        for place in ([], self._in_field) if congestion_control else ():
            run(*place, "sysctl", f"net.ipv4.tcp_congestion_control={congestion_control}")
        self.link = Conditions()
        self.wire = Wire(*tuns, self.link)
        self.dns = NameServer(HOST, HOST_V6)
        (out / "resolv.conf").write_text(f"nameserver {HOST}\n")
        run("mount", "--bind", out / "resolv.conf", "/etc/resolv.conf")

    def field_ip(self, line: str) -> None:
        run(*self._in_field, "ip", *line.split())

    def found(self, with_names: bool = False, with_second_addresses: bool = False) -> None:
        """Sets the network up as the deployment guide does, and starts all but the field office."""
        roster, operators = self.out / "roster", [f"op{number:02}" for number in range(OPERATORS)]
        keys = {name: self._key("key", "new", name, "--unlocked") for name in ["root", "delegate", *operators]}
        self._admin("network", "create", roster, "--name=Test", "--root", keys["root"], "--delegate", keys["delegate"])
        for name in operators:
            slots = f"--slots={self.relay_count // OPERATORS}"
            self._admin("network", "add-operator", roster, name, "--key", keys[name], slots)
        self._admin("network", "sign", roster, "--dir=root", "--yes")
        network = "--network=" + json.loads(self._admin("roster", "show", roster))["network"]
        self._admin("roster", "update", "--dir=delegate", roster, network)
        for number, name in enumerate(operators):
            self._admin("roster", "update", "--dir", name, roster, network)
            for relay in range(number, self.relay_count, OPERATORS):
                host = f"r{relay}.{name}.test" if with_names else HOST
                options = [f"--relay-dir=relay{relay}", f"--address={host}:{FIRST_PORT + relay}", "--site=here"]
                options += [f"--second-address={host}:{SECOND_PORT + relay}"] if with_second_addresses else []
                self._admin("operator", "add", "--dir", name, *options)
            self._admin("roster", "export", "--dir", name, f"{name}.roster")
            self._admin("roster", "update", "--dir=delegate", f"{name}.roster")
        for office in ["hq", "field"]:
            key = self._key("init", "office", office, "--unlocked")
            self._admin("delegate", "enrol", "--dir=delegate", office, "--key", key, "--site=here", "--out", roster)
        self._admin("delegate", "first-voters", "--dir=delegate", "--from=delegate", "--out", roster)
        for folder in ["hq", "field", *(f"relay{relay}" for relay in range(self.relay_count))]:
            self._admin("roster", "update", "--dir", folder, roster, network)
        self.start_relays()
        self.start_office("hq")
        self.await_links("hq")

    def _admin(self, *arguments: str | Path) -> str:
        return run(self.binary, *arguments, "--json")

    def _key(self, noun: str, verb: str, folder: str, *more: str) -> str:
        return str(json.loads(self._admin(noun, verb, "--dir", folder, *more))["key"])

    def spawn(self, name: str, *command: str | Path) -> subprocess.Popen[bytes]:
        with (self.out / f"{name}.log").open("ab") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def start_relays(self) -> None:
        names = [f"relay{relay}" for relay in range(self.relay_count)]
        self.relays = [self.spawn(name, self.jammer, name) for name in names[: self.jammers]]
        self.relays += [self.spawn(name, self.binary, "relay", "--dir", name) for name in names[self.jammers :]]

    def upload(self, size: int) -> "subprocess.Popen[bytes]":
        """One plain TCP connection from the field office's side. It ends when all its bytes have arrived."""
        self._uploads += 1
        plain = [sys.executable, str(Path(__file__).with_name("plain_tcp.py")), HOST, str(UPLOAD_PORT + self._uploads)]
        sink = subprocess.Popen(plain, stdout=subprocess.PIPE)
        assert sink.stdout and sink.stdout.readline()
        self.spawn("upload", *self._in_field, *plain, str(size))
        return sink

    def _at(self, office: str, verb: str) -> list[str | Path]:
        return [*(self._in_field if office == "field" else []), self.binary, verb, "--dir", office]

    def start_office(self, office: str, *settings: str) -> subprocess.Popen[bytes]:
        """A reader beside it saves what arrives."""
        path = self.out / office / "settings.toml"
        path.write_text("\n".join([*settings, path.read_text()]))
        process = self.spawn(office, *self._at(office, "office"))
        seconds_until(lambda: bool(self.status(office)), 30)
        (self.out / f"{office}-inbox").mkdir(exist_ok=True)
        self.spawn(f"{office}-reader", *self._at(office, "recv"), "--follow", "--out", f"{office}-inbox")
        return process

    def status(self, office: str) -> dict[str, Any]:
        """Empty while it does not answer."""
        output = subprocess.run([*self._at(office, "status"), "--json"], capture_output=True).stdout
        status: dict[str, Any] = json.loads(output or "{}")
        return status if "links_up" in status else {}

    def has_all_links(self, office: str) -> bool:
        return bool(self.status(office).get("links_up", 0) >= min(self.relay_count, 240))

    def await_links(self, office: str) -> None:
        if seconds_until(lambda: self.has_all_links(office), 120) > 120:
            raise TimeoutError(f"{office} did not link to every relay; run with --out and see {office}.log")

    def send(self, office: str, size: int, *options: str) -> Callable[[], bool]:
        """Returns a test for the same bytes having been saved at the other office."""
        self._sent += 1
        name, body, to = f"message{self._sent}", os.urandom(size), "hq" if office == "field" else "field"
        (self.out / name).write_bytes(body)
        run(*self._at(office, "send"), "--to", to, *options, name)
        inbox = self.out / f"{to}-inbox"
        return lambda: any(path.read_bytes() == body for path in inbox.glob(f"**/*{name}"))
