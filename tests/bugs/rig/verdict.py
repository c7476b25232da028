"""How a script waits, and how it tells the runner what it found."""

import os
import sys
import time
import traceback

CONTROL = "--control" in sys.argv
OPTIONS = dict(it.split("=", 1) for it in sys.argv[1:] if "=" in it)
BEGAN = time.monotonic()

if "BUGS_ISOLATED" not in os.environ:
    sys.exit("Use tests/bugs/run: a script mounts disks, drops packets and leaves its processes to the runner.")


class SetUpFailed(Exception):
    """Something failed that is not the bug which the script is about."""


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def need(value, why):
    if not value:
        raise SetUpFailed(why)
    return value


def within(check, seconds, step=0.05):
    """What the check gives once that is true, or when the time is up."""
    end = time.monotonic() + seconds
    while not (value := check()) and time.monotonic() < end:
        time.sleep(step)
    return value


def until(check, seconds, why, step=0.05):
    return need(within(check, seconds, step), f"after {seconds} s: {why}")


def run(test):
    """`test` returns the words for what is wrong, or nothing."""
    try:
        bug = test()
        code, last_line = (1, f"BUG: {' '.join(bug.splitlines())}") if bug else (0, "ok")
    except Exception:
        traceback.print_exc()
        code, last_line = 2, None
    if last_line:
        print(last_line)
    sys.stdout.flush()
    # Threads that are still at work must neither keep the script running nor print after the verdict.
    os._exit(code)
