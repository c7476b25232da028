# A new office's key is locked unless its maker says otherwise

## The problem

`init office` wrote the key in the clear, and printed a note. Whoever followed the guide got a folder that opens its own mail
([the bug](bugs/known-30-key-beside-the-data.md)). We had argued that no default could do better, since an office must restart unaided. That is true of a *default*.
It does not follow that there has to be one.

## Options

| option | verdict |
| --- | --- |
| A secret that `init` makes by itself, elsewhere on the disk | It is seized with the machine, and only looks locked. |
| A passphrase by default | A service has no terminal, so the packaged office would not start. |
| Refuse to *run* with a clear key | It stops every existing office at its upgrade. `doctor` goes on warning of those. |
| **No default: ask a terminal, and refuse a script with the four choices** | About 40 lines. It breaks scripts that call `init office`, loudly and before anything is written. |

The answer at the terminal is the option itself, so a person learns what to put in a script. An empty answer asks again, and is no choice.

`SPLITMESH_UNLOCKED=1` is for scripts that must also drive earlier releases, which refuse the option. It gives way to a lock that is named, so a variable
left in a shell cannot unlock what its user asked to lock. Only `1` counts.

## What else makes an office's key

- `member add` copies `identity.key` as it is, so the lock goes with it. It now says what the new machine needs, which used to show only at its first start.
- A restore and `key adopt` use the key that `init office` made.
- `up`, `demo` and the lab make their keys directly. All their nodes and the root's key lie in one folder, so a lock would protect nothing.
- The package's unit is unchanged. It cannot name a credential that may not exist on every systemd that we support, so the guide adds that line.
