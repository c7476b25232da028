"""The changelog's step that goes before the first relay's upgrade."""

from .program import must


def state_first_voters(delegate, stopped_relay):
    must("delegate", "first-voters", "--dir", delegate, "--from", stopped_relay)
    must("roster", "update", "--dir", stopped_relay, delegate)
