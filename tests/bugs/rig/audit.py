"""An audit's verdict."""

import json

from .program import cli
from .verdict import need

EXIT_CODES = {"passes": 0, "fails": 1, "cannot_tell": 5}


def audit(*exports, roster="roster"):
    """The report, whose verdict must be that of the exit code."""
    done = cli("audit", "check", *exports, "--roster", roster, "--json", show=True)
    report = json.loads(done.out)
    need(done.returncode == EXIT_CODES[report["verdict"]], "the exit code is not the verdict's")
    return report


def causes(report):
    """Of its doubts. Evidence against an export counts as `fails`."""
    found = {doubt["cause"] for export in report["exports"] for doubt in export["doubts"]}
    return found | ({report["verdict"]} & {"fails"})


def is_whole(report):
    """No office is known to lack a ledger, though one may have crashed or been off."""
    return causes(report) <= {"unwitnessed"}
