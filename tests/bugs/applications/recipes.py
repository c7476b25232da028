"""The recipes of docs/applications.md work as they stand there, against mocks of a webhook, DHIS2 and sendmail."""

import email
import email.policy
import json
import os
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from rig.network import Network
from rig.program import PROGRAM, spawn
from rig.verdict import run, within

GUIDE = (Path(__file__).parents[3] / "docs" / "applications.md").read_text()
SUBJECT, NAME = "é $(touch run) %s\\nBcc: x", 'a"; b=é.pdf'
taken, tried = [], set()


def recipe(heading):
    return re.search(rf"# {heading}\n\n```sh\n(.*?)```", GUIDE, re.DOTALL)[1]


class Server(BaseHTTPRequestHandler):
    """It is out of order at the first try of each body."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        summary = {"status": "SUCCESS", "importCount": {}}
        status, answer = 200, {"response": summary}
        if (self.path, body) not in tried:
            status, answer = 503, {"status": "ERROR"}
        elif body == b"bad":
            status = 422 if self.path == "/" else 409
            summary.update(status="WARNING", conflicts=[{"value": "no such period"}])
        else:
            taken.append((self.path, body, self.headers["Idempotency-Key"] or self.headers["Authorization"]))
        tried.add((self.path, body))
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())


def test():
    net = Network(2)
    a, b = net.offices
    net.ready()
    server = ThreadingHTTPServer(("127.0.0.1", 0), Server)
    threading.Thread(target=server.serve_forever).start()
    os.chdir(net.home)
    Path("sendmail").write_text('#!/bin/sh\n[ -e tried ] || { touch tried; exit 65; }\ncat >"$3.$SPLITMESH_ID"')
    Path("sendmail").chmod(0o755)
    Path("netrc").write_text("machine 127.0.0.1 login a password b\n")
    Path("form.json").write_text("{}")
    env = {"PATH": f"{net.home}:{Path(PROGRAM).parent}:{os.environ['PATH']}", "NETRC": "netrc", "TO": "desk"}
    env |= {"URL": f"http://127.0.0.1:{server.server_port}", "API": f"http://{a.address}"}

    post = ["sh", "-c", recipe("Sending over HTTP").replace("to=hq", f"to={b}")]
    answer = json.loads(subprocess.check_output(post, env=env | {"SPLITMESH_DIR": a.dir}))
    if "id" not in answer:
        return f"a send with a Basic password got {answer}"
    if a.call("GET", "/v1/token", Authorization="Basic YTpi")[0] != 401:
        return "a wrong Basic password was not refused"
    text = a.send(b, b".\nhello", "&channel=letters")
    file = a.cli("send", "--to", b, "--channel", "letters", "--subject", SUBJECT, "--filename", NAME, given=b"\0").out
    expected = dict.fromkeys([answer["id"], a.send(b, b"good", "&channel=dhis2"), text, file], ("collected", None))
    expected[a.send(b, b"bad", "&channel=forms")] = ("rejected", "the webhook answered 422")
    expected[a.send(b, b"bad", "&channel=dhis2")] = ("rejected", "no such period")
    expected[a.send(b, b"", "&channel=dhis2")] = ("rejected", "the report is empty")
    for heading in ["A webhook", "A DHIS2 import", "E-mail"]:
        spawn(["sh", "-c", recipe(heading)], env=env | {"SPLITMESH_DIR": b.dir})
    if not within(lambda: all(a.fate(id) == fate for id, fate in expected.items()), 120):
        return f"the sender reads {[a.fate(id) for id in expected]}"
    if set(taken) != {("/", b"{}", answer["id"]), ("/api/dataValueSets", b"good", "Basic YTpi")}:
        return f"the server took {taken}"
    text, file = (
        email.message_from_bytes(Path(f"desk.{id}").read_bytes(), policy=email.policy.default) for id in (text, file)
    )
    letters = text.get_content(), file["Subject"], file.get_filename(), file.get_content()
    if letters != (".\nhello", f"{a}: {SUBJECT}", NAME, b"\0") or Path("run").exists():
        return f"the letters have {letters}"


run(test)
