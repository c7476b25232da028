# Repeating the set-up, and changing a relay

## The problem

In a trial roll-out, a second `init office` or `operator add` exited 1, which is awkward under Ansible. A relay's rate or a
second address could be changed only with a new folder and key.

## Repeats

A repeat now succeeds only where it can tell that it is one. Each of these would otherwise have been a silent wrong answer:

| command | is still refused when |
| --- | --- |
| `key new`, `init office` | The key lacks the lock that is asked for, the folder is of another kind, or the office's key is revoked. |
| `init office` | `--api` or `--links` differs from the folder's. |
| `network sign` | Another root signed the file's last charter. |
| `operator add` | The details differ. A relay at the same address in another folder is no repeat, so `add` never voids a key. |

`init office` wrote its key first. Finishing such a folder would have meant writing the mark of a first store beside a key that
might be a copy, and a lost store would then go unnoticed. It now writes the key last.

A draft that changes nothing used to append an empty charter to a signed file. The file is now left alone.

## A change under the same key

The roster needed nothing. A slot's entry is whatever its operator last signed and the relay countersigned, and the
electorate already counts one key's new entry as a relay that has joined and not as one that has left. Only the commands
refused. A script shows relays and offices of 0.7 taking such a change.

A replaced relay spreads its own enrolment as it starts, and a changed one need not restart. So the command tells the operator's
running relays, by the roll call that the joining service uses. The relay signs only for the slot that its own roster gives it.

An independent tester (a model) repeated steps 5 to 7 on a running network, and `add`, `change` and `replace` with `--through`.
An old line brought back no revoked office, and undid no change. But an old `add` did enrol a stopped relay whose slot was
vacated.

`add` now refuses a folder with a key for a slot that has been used, and names `replace`, which still puts a relay back on purpose. That also refuses the repeat of an `add`
that was cut off in such a slot, which the same `replace` finishes. The host's roster could tell the two apart, but asking for that needs a new errand, and every `add` would then fail at a host of 0.7.
As it is, only one into a vacated slot does. `operator enrol` still takes an old request, since a vacancy does not name the key that it ended.

A second tester (a model) found that `add` also refuses after the slot has gone to another relay, and after a rotation of the operator's key.
Its message names the lowest vacant slot, which need not be the one that the relay had. `replace` takes the folder only for that one.
