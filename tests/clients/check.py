#!/usr/bin/env python3
"""Installs both client packages, and tries them on a real network whose members are killed in turn.

tests/clients/check.py target/debug/splitmesh
"""

import json
import os
import re
import select
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from signal import SIGKILL
from socketserver import ThreadingUnixStreamServer
from subprocess import DEVNULL, PIPE
from typing import Any
from urllib.request import Request, urlopen

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent))
from harness import install_clients, local_network  # noqa: E402

Node = dict[str, Any]
PATIENCE_S = 300
RUNNERS = {"python": [sys.executable, "-u"], "js": ["node"]}
SUFFIXES = {"python": "py", "js": "mjs"}


def get(office: Node, path: str, api: str | None = None) -> Any:  # noqa: ANN401
    request = Request((api or office["api"]) + path, headers={"Authorization": f"Bearer {office['token']}"})
    with urlopen(request, timeout=PATIENCE_S) as answer:
        return json.load(answer)


def wait_until(condition: Callable[[], object], what: str) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while True:
        try:
            if condition():
                return
        except OSError as error:
            assert time.monotonic() < give_up, f"{what}: {error}"
        assert time.monotonic() < give_up, what
        time.sleep(0.2)


@contextmanager
def running(*command: str | Path, stderr: int | None = None) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, stderr=stderr, bufsize=0) as process:
        try:
            yield process
        finally:
            process.kill()


def next_line(process: "subprocess.Popen[bytes]") -> str:
    assert process.stdout and select.select([process.stdout], [], [], PATIENCE_S)[0], f"{process.args!r} is stuck"
    return str(process.stdout.readline().decode().strip())


def tell(process: "subprocess.Popen[bytes]", word: str) -> None:
    assert process.stdin
    process.stdin.write(f"{word}\n".encode())
    assert next_line(process) == word, f"{process.args!r} has failed"


def is_collected(sender: Node, id: str) -> bool:
    return bool(get(sender, f"/v1/messages/{id}")["state"] == "collected")


def try_the_guide(sender: Node) -> None:
    commands: list[list[str]] = []
    for language, code in re.findall(r"(?ms)^```(python|js)\n(.*?)^```", (HERE / "../../docs/clients.md").read_text()):
        Path(name := f"example-{len(commands)}.{SUFFIXES[language]}").write_text(code)
        commands.append([*RUNNERS[language], name])
    send_py, send_js, consume_py, consume_js, serve, request = commands
    Path("stock.csv").write_text("rice,12\n")
    for send, consume in (send_py, consume_js), (send_js, consume_py):
        last, *errors = subprocess.check_output(send, text=True, timeout=PATIENCE_S).split()
        assert errors in ([], ["[]"]), errors
        with running(*consume) as worker:
            lines = [next_line(worker).split() for _ in range(1001)]
            assert (lines[0][1], lines[-1]) == ("8", [last, "7"]), lines
            wait_until(partial(is_collected, sender, last), "mail is left")
    with running(*serve):
        assert subprocess.check_output(request, timeout=PATIENCE_S) == b"12 for rice\n"


@contextmanager
def impostor() -> Iterator[str]:
    """Has taken the port of a member that is down."""
    heard: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_HEAD(self) -> None:
            self.send_response(200)
            self.send_header("Splitmesh-Proof", "0" * 64)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            heard.append(self.command)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()
    assert set(heard) == {"HEAD"}, heard


@contextmanager
def bad_lines() -> Iterator[None]:
    """`silent.sock` reads nothing, as a paused office. `slow.sock` accepts a message, at 5 MB a second at most."""

    class Slow(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            left = int(self.headers["Content-Length"])
            while left and (piece := self.rfile.read(min(left, 250_000))):
                left -= len(piece)
                time.sleep(0.05)
            self.wfile.write(b'HTTP/1.0 202 Accepted\r\nContent-Length: 14\r\n\r\n{"id": "slow"}')

    with socket.socket(socket.AF_UNIX) as silent, ThreadingUnixStreamServer("slow.sock", Slow) as slow:
        silent.bind("silent.sock")
        silent.listen()
        threading.Thread(target=slow.serve_forever, daemon=True).start()
        yield
        slow.shutdown()


def can_spare_one(office: Node, member: Node) -> bool:
    return bool(get(office, "/v1/status", member["api"])["group"]["failures_to_spare"])


def try_among_kills(binary: Path, hq: Node, field: Node) -> None:
    with bad_lines(), ExitStack() as stack:
        members = [member["api"] for member in hq["members"]]
        places = {"impostor": stack.enter_context(impostor()), "members": members, "hq": hq, "field": field}
        Path("places.json").write_text(json.dumps(places))
        Path("exercise.mjs").write_text((HERE / "exercise.js").read_text())
        commands = [*RUNNERS["python"], str(HERE / "exercise.py")], ["node", "exercise.mjs"]
        clients = [stack.enter_context(running(*command)) for command in commands]
        for member in hq["members"]:
            for client in clients:
                tell(client, "go on")
            os.kill(member["pid"], SIGKILL)
            for client in clients:
                tell(client, "go on")
            stack.enter_context(running(binary, "office", "--dir", member["dir"], stderr=DEVNULL))
            wait_until(partial(can_spare_one, hq, member), "a member stays away")
        for client in clients:
            tell(client, "end")


def main() -> None:
    binary = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as scratch:
        install_clients(Path(scratch))
        os.chdir(scratch)
        with local_network(binary, Path(scratch, "net"), offices=2, relays=48, members=3) as nodes:
            hq, field = nodes["offices"]
            try_the_guide(hq)
            try_among_kills(binary, hq, field)
    print("Both clients ran the guide's examples, and kept all mail once and in order while each member was killed.")


if __name__ == "__main__":
    main()
