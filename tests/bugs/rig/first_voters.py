"""The step that begins a new network, and goes before the first relay's upgrade in one of 0.5 or earlier."""

import re

from .program import must


def printed_step(said):
    """The arguments of the command that a first enrolment prints, if it did. Earlier releases took the step unasked."""
    found = re.search("`splitmesh (delegate first-voters.*?)`", said)
    return found and found[1].split()


def state_first_voters(delegate, stopped_relay):
    must("delegate", "first-voters", "--dir", delegate, "--from", stopped_relay)
    must("roster", "update", "--dir", stopped_relay, delegate)
