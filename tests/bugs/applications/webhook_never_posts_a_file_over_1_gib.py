"""docs/applications.md: the webhook recipe passes on what arrives, and a message has up to 2 GiB.

A file of 1,100 MiB and then a form are sent. `curl --data-binary` holds a body in memory, and curl 7.88 (Debian 12)
gives up at 1 GiB. The form must arrive. Control: the file has 100 MiB. It needs about 3 GB of memory.
"""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig.connectors import start_recipe
from rig.network import Network
from rig.office import MIB
from rig.program import must
from rig.verdict import CONTROL, run, until, within


class Sink(BaseHTTPRequestHandler):
    def skip(self, left):
        while left > 0 and (chunk := self.rfile.read(min(left, MIB))):
            left -= len(chunk)

    def do_POST(self):
        self.skip(int(self.headers["Content-Length"] or 0))
        while self.headers["Transfer-Encoding"] and (size := int(self.rfile.readline(), 16)):
            self.skip(size + 2)
        self.send_response(200)
        self.end_headers()


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), path = net.offices, net.home / "export.sql"
    with open(path, "wb") as file:
        file.truncate((100 if CONTROL else 1100) * MIB)
    large = must("send", "--dir", field.dir, "--to", hq, "--channel", "forms", "--compress", path)
    form = field.send(hq, b"form", "&channel=forms")
    until(lambda: len(hq.inbox()) == 2, 180, "the mail did not reach the office", 0.5)
    server = ThreadingHTTPServer(("127.0.0.1", 0), Sink)
    threading.Thread(target=server.serve_forever).start()
    start_recipe("A webhook", hq, URL=f"http://127.0.0.1:{server.server_port}")
    if not within(lambda: field.state(form) == "collected", 70, 0.5):
        return f"the file reads {field.fate(large)}, and the form behind it {field.fate(form)}"


run(test)
