"""docs/applications.md, of the DHIS2 recipe: "A report with conflicts is rejected." Others are to be tried again.

When an import throws, as on a deadlock or a lost database connection, DHIS2 answers with an import summary that has the
status ERROR, no conflicts and "The import process failed: ..." (DefaultDataValueSetService). The mock does so for 5 s.
Control: it answers 503 for those 5 s.
"""

import os
import time
from pathlib import Path

from rig.connectors import serve, start_recipe
from rig.network import Network
from rig.verdict import CONTROL, run, until, within

COUNT = {"imported": 0, "updated": 0, "ignored": 0, "deleted": 0}
imported, began = [], []


def dhis2(body, _):
    began.append(time.monotonic())
    summary = {"responseType": "ImportSummary", "status": "SUCCESS", "importCount": COUNT, "conflicts": []}
    if began[-1] > began[0] + 5:
        imported.append(body)
        return 200, {"httpStatusCode": 200, "status": "OK", "response": summary}
    summary |= {"status": "ERROR", "description": "The import process failed: Failed to flush BatchHandler"}
    return (503, {}) if CONTROL else (409, {"httpStatusCode": 409, "status": "ERROR", "response": summary})


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    os.chdir(net.home)
    Path("netrc").write_text("machine 127.0.0.1 login a password b\n")
    reports = [f'{{"period": "2027{month:02}"}}'.encode() for month in range(1, 13)]
    ids = [field.send(hq, report, "&channel=dhis2") for report in reports]
    until(lambda: len(hq.inbox()) == len(reports), 60, "the reports did not reach the office")
    start_recipe("A DHIS2 import", hq, URL=serve(dhis2), NETRC="netrc")
    within(lambda: all(field.state(id) in ("collected", "rejected") for id in ids), 90)
    if imported != reports:
        return f"DHIS2 has {len(imported)} of {len(reports)} sound reports, and the sender reads {field.fates(ids)}"


run(test)
