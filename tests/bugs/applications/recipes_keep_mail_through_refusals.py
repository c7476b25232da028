"""The recipes for a webhook and for DHIS2 meet each answer that does not blame the message, and a cut. No mail goes.

--control: the server answers 200 at once.
"""

import os
import re
import subprocess
from pathlib import Path

from rig.connectors import GUIDE, serve
from rig.verdict import CONTROL, run

SUCCESS = 200, {"status": "SUCCESS", "importCount": {}}
THROWN = 409, {"response": {"status": "ERROR", "importCount": {}, "description": "The import process failed"}}
STATUSES = 301, 302, 307, 400, 401, 403, 404, 405, 408, 409, 411, 413, 415, 421, 429, 431, 500, 502, 503, 504


def exit_code(heading, body, answer):
    command = re.search(rf"(?s)# {heading}\n\n```sh\n.*?--exec '(.*?)'\n```", GUIDE)[1]
    env = {"PATH": os.environ["PATH"], "URL": serve(lambda *_: answer), "NETRC": "/dev/null"}
    Path("body").write_bytes(body)
    with open("body") as given:
        return subprocess.run(
            ["sh", "-c", command], env=env | {"SPLITMESH_BYTES": str(len(body))}, stdin=given
        ).returncode


def test():
    # With no answer to give, the mock hangs up.
    refusals = [] if CONTROL else [None, THROWN, *((status, {"status": "ERROR"}) for status in STATUSES)]
    cases = [("A DHIS2 import", b"{", THROWN, 65), ("A webhook", b"", SUCCESS, 0), ("A webhook", b"{}", (422, {}), 65)]
    for heading in "A webhook", "A DHIS2 import":
        cases += [(heading, b"{}", SUCCESS, 0), *((heading, b"{}", answer, 1) for answer in refusals)]
    return "; ".join(f"{case} exits {got}" for *case, code in cases if (got := exit_code(*case)) != code)


run(test)
