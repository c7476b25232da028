"""Each `curl` of the guides that sends, saves or collects, as printed, under each fault and with an old file in its
way.

One that exits 0 has done its job. One that fails has lost nothing, and does the job when it is repeated.
"""

import itertools
import os
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from rig.network import Network
from rig.verdict import CONTROL, need, run

DOCS = Path(__file__).parents[3] / "docs"
FAULTS = [None] if CONTROL else [None, "busy", "cut", "wrong address"]


def printed(guide):
    """Each command, with the lines that continue it."""
    blocks = "".join(re.findall(r"(?s)```sh\n(.*?)```", (DOCS / guide).read_text()))
    return re.findall(r"(?m)^curl (?:.*(?:\\|&&)\n)*.*", blocks)


class Gateway(BaseHTTPRequestHandler):
    office = fault = None

    def answer(self):
        body, headers = self.rfile.read(int(self.headers["Content-Length"] or 0)), {}
        if status := {"busy": 503, "wrong address": 404}.get(self.fault):
            body = b'{"error": "not now"}'
        else:
            asked = {name: self.headers[name] for name in ("Range", "Idempotency-Key") if name in self.headers}
            status, body = self.office.call(self.command, self.path, body, asked)
            if status == 206:
                start = int(re.search(r"\d+", asked["Range"])[0])
                headers["Content-Range"] = f"bytes {start}-{start + len(body) - 1}/{start + len(body)}"
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body[: len(body) // 2] if self.fault == "cut" else body)

    do_GET = do_POST = do_DELETE = answer


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), wrong = net.offices, []
    server = ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    threading.Thread(target=server.serve_forever).start()
    os.mkdir("desk")
    os.chdir("desk")

    def succeeds(command, office, fault, id=""):
        Gateway.office, Gateway.fault = office, fault
        env = {"PATH": os.environ["PATH"], "API": f"http://127.0.0.1:{server.server_port}", "ID": id}
        env["BYTES"] = "50000"
        return subprocess.run(["sh", "-c", command], env=env, capture_output=True).returncode == 0

    def saved():
        return [path.read_bytes() for path in Path().iterdir() if path.suffix != ".part"]

    commands = printed("api.md") + printed("applications.md")
    sends, saves = ([it for it in commands if words in it] for words in ("messages?to=", " -o "))
    need(len(sends) >= 3 and len(saves) >= 2, "the guides' commands were not found")
    for turn, (command, fault) in enumerate(itertools.product(sends, FAULTS + ["no file"] * (not CONTROL))):
        body, file = os.urandom(50_000), Path(re.search(r"\w+\.(csv|zip|json)", command)[0])
        command = command.replace("to=hq", f"to={hq}").replace("Key: ", f"Key: {turn}-")
        if fault != "no file":
            file.write_bytes(body)
        if succeeds(command, field, fault) and fault:
            wrong.append(f"sending {file} exits 0 at {fault}")
        file.write_bytes(body)
        if not succeeds(command, field, None) or [got for _, got in hq.take(1, 60)] != [body]:
            wrong.append(f"{file} does not arrive once after {fault}")
        file.unlink()
    for command, fault in itertools.product(saves, FAULTS):
        body, earlier = os.urandom(50_000), saved()
        id = field.send(hq, body)
        field.await_state(id, "delivered")
        has_succeeded = succeeds(command, hq, fault, id) or succeeds(command, hq, None, id)
        if not has_succeeded or sorted(saved()) != sorted([*earlier, body]):
            wrong.append(f"`{command[:28]}` leaves other files than were sent after {fault}")
    resuming, earlier = next(it for it in saves if ".part" in it), saved()
    id = field.send(hq, os.urandom(50_000))
    field.await_state(id, "delivered")
    Path(f"{id}.part").write_bytes(os.urandom(60_000))
    if succeeds(resuming, hq, None, id) or saved() != earlier:
        wrong.append("a `.part` that is longer than the message passes for it")
    return "; ".join(wrong)


run(test)
