"""Grows an office to several members, each with a disk and addresses of its own, and stands between them."""

import json
import random
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, replace
from pathlib import Path
from time import monotonic, sleep
from typing import Any

from disks import small_disk
from member_proxy import Wiring
from processes import START_S, Node, Office, Proxy, change_setting

ADDRESS_PORT, LISTEN_PORT, API_PORT = 9490, 9491, 9492


class Members:
    def __init__(self, office: Office, stack: ExitStack, disk_mib: int | None, cuts: bool) -> None:
        self.office, self.stack, self.disk_mib, self.cuts = office, stack, disk_mib, cuts
        self.subnet, self.hosts = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}", 0
        self.addresses: dict[Node, str] = {}
        self.wiring, self.failures_to_spare, self.most_tolerated = Wiring(), 0, 2
        script = Path(__file__).with_name("member_proxy.py")
        proxy = subprocess.Popen([sys.executable, script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.proxy = stack.enter_context(proxy)
        stack.callback(proxy.kill)
        plain = office.members[0]
        plain.stop(signal.SIGTERM)
        first = self.new_node()
        shutil.move(plain.folder, first.folder)
        self.equip(first)
        first.start()
        office.members[:] = [first]

    def new_node(self) -> Node:
        """A machine, which has no folder yet."""
        self.hosts += 1
        model, name = self.office.members[0], f"{self.office.name}#{self.hosts}"
        (disk := model.home / name).mkdir()
        if self.disk_mib:
            self.stack.enter_context(small_disk(disk, self.disk_mib))
        api = f"http://{self.subnet}.{self.hosts}:{API_PORT}"
        entry = {"name": name, "dir": disk / "office", "api": api, "token": self.office.token}
        node = Node(model.binary, "office", model.home, entry)
        self.stack.callback(node.stop)
        self.route(f"{self.subnet}.{self.hosts}:{ADDRESS_PORT}", node)
        return node

    def listen(self, node: Node) -> str:
        return node.api.removeprefix("http://").replace(f":{API_PORT}", f":{LISTEN_PORT}")

    def route(self, address: str, node: Node) -> None:
        self.addresses[node] = address
        self.wiring.routes[address] = (node.name, self.listen(node))
        self.rewire()

    def rewire(self, reset: bool = False) -> None:
        pids = {node.name: node.pid for node in self.addresses if node.pid and not node.has_exited()}
        assert self.proxy.stdin and self.proxy.stdout
        print(json.dumps(asdict(replace(self.wiring, pids=pids, reset=reset))), file=self.proxy.stdin, flush=True)
        if not self.proxy.stdout.readline():
            raise RuntimeError("the members' proxy has ended")

    @contextmanager
    def held(self, ways: list[tuple[Node, Node]], reset: bool) -> Iterator[None]:
        self.wiring.held = [[source.name, sink.name] for source, sink in ways]
        self.rewire()
        try:
            yield
        finally:
            self.wiring.held = []
            self.rewire(reset)

    @contextmanager
    def slowed(self, ways: list[tuple[Node, Node]]) -> Iterator[None]:
        self.wiring.slow = [[source.name, sink.name] for source, sink in ways]
        self.rewire()
        try:
            yield
        finally:
            self.wiring.slow = []
            self.rewire()

    def equip(self, node: Node) -> None:
        change_setting(node.folder, "api", node.api.removeprefix("http://"))
        if self.cuts:
            node.proxy = Proxy()
            self.stack.callback(node.proxy.stop)
            change_setting(node.folder, "proxy", node.proxy.url)

    def seat(self, by: Node, verb: str, *arguments: str) -> Node:
        """A new member's folder, from `member add` or `member replace`."""
        node = self.new_node()
        place = ("--address", self.addresses[node], "--listen", self.listen(node), "--api", node.api[len("http://") :])
        by.run("member", verb, "--dir", by.folder, *arguments, *place, "--out", node.folder)
        self.equip(node)
        return node

    def clone(self, original: Node) -> Node:
        node = self.new_node()
        shutil.copytree(original.folder, node.folder, ignore=shutil.ignore_patterns("api.sock"))
        change_setting(node.folder, "listen", self.listen(node), "member.toml")
        self.equip(node)
        return node

    def discard(self, node: Node) -> None:
        node.stop()
        self.office.members[:] = [member for member in self.office.members if member is not node]
        shutil.rmtree(node.folder)

    def survey(self, by: Node) -> dict[Node, dict[str, Any]]:
        """Each member's row in `member list`."""
        result = by.attempt("member", "list", "--dir", by.folder, "--json")
        listing = json.loads(result.stdout or '{"members": [], "failures_to_spare": 0}')
        rows, self.failures_to_spare = {row["address"]: row for row in listing["members"]}, listing["failures_to_spare"]
        return {node: rows.get(self.addresses[node], {}) for node in self.office.members}

    @property
    def tolerates(self) -> int:
        return min((len(self.office.members) - 1) // 2, self.most_tolerated)

    def tolerate(self, losses: int, by: Node) -> None:
        by.run("member", "tolerate", str(losses), "--dir", by.folder)
        self.most_tolerated = losses

    def await_health(self) -> Node:
        """Waits until every member serves, enough vote, and the office says that it can bear its losses.

        Returns the leader.
        """
        give_up = monotonic() + START_S
        while True:
            rows = self.survey(self.office.members[0])
            leaders = [node for node, row in rows.items() if row.get("role") == "leader"]
            voters = sum(row.get("role") in ("leader", "voter") for row in rows.values())
            is_ready = leaders and self.failures_to_spare >= self.tolerates and voters > 2 * self.tolerates
            if is_ready and all(row.get("phase") == "serving" for row in rows.values()):
                return leaders[0]
            if monotonic() > give_up or any(node.has_exited() for node in rows):
                raise RuntimeError(f"{self.office.name} did not recover: {self.failures_to_spare}, {[*rows.values()]}")
            sleep(0.1)
