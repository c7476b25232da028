"""Settings from headquarters."""

import re
import shlex
from pathlib import Path

from .observer import row_of
from .program import cli
from .verdict import need, until

GUIDE = Path(__file__).parents[3] / "docs" / "settings.md"


def printed(language):
    """The guide's blocks in that language."""
    return re.findall(rf"```{language}\n(.*?)```", GUIDE.read_text(), re.S)


def run_printed(line, **names):
    """One of the guide's commands, with the folders and names of this network."""
    need(any(line in block for block in printed("sh")), f"the guide does not print {line}")
    _, verb, *words = shlex.split(line)
    done = cli(verb, *(names.get(word, word) for word in words), show=True)
    need(done.returncode == 0, f"{line} exited {done.returncode}: {done.err}")
    return done.out


def sign(net, observer, text, *args, delegate="delegate", must=True):
    """Without `text` there is no file."""
    file = net.home / "signed.toml"
    file.write_text(text or "")
    options = "--dir", net.keys / delegate, "--office", observer.dir
    done = cli("delegate", "settings", *options, *([file] if text else []), *args, show=True)
    need(done.returncode == 0 or not must, f"signing exited {done.returncode}: {done.err}")
    return done


def own_word(office):
    return office.get("/v1/status", timeout=5).get("settings") or {}


def memory_mb(office):
    """As the running office has it, whatever it says of its settings."""
    return office.get("/v1/status", timeout=5).get("memory_budget_bytes", 0) >> 20


def await_memory(office, mb):
    def runs_it():
        return memory_mb(office) == mb and own_word(office).get("state") == "applied"

    until(runs_it, 200, f"{office.dir.name} does not run with {mb} MB", 0.2)


def state_at(observer, office):
    return (row_of(observer, office).get("settings") or {}).get("state")


def await_state(observer, office, state):
    until(lambda: state_at(observer, office) == state, 200, f"the fleet view does not show {office} as {state}", 0.2)
