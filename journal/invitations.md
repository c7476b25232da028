# Joining by invitation

## The problem

An independent tester (a model) set up 0.7 as an agency would. An office with a mailbox and one user took nine commands
there and two at headquarters, and five things went by hand: package, public key, roster, network id and recovery key.
For 3,000 offices that is 27,000 steps in the field. Relays carry nothing for a key that is not enrolled, so the network
could not help. And the roster's encoding cannot grow without cutting off 0.7, so invitations had to stay outside it.

## Who listens

| option | what is wrong with it |
| --- | --- |
| The delegate listens, as `operator serve` does for relays | A service that faces the internet would hold the key that can give any office's name away. |
| Relays forward applications | Every relay needs a new duty to strangers, and those of 0.7 have none. |
| A reception whose key the invitation pins | After it is seized or lost, 3,000 lines must be sent again. The pin also protects nothing, once a seized reception has to be harmless anyway. |
| **A reception with no key** | Its refusals are not signed, so whoever sits in between can say "expired". That costs a telephone call. |

So the line pins the *delegate*: a hash of the network's id and an X-Wing key, which at 1,216 bytes is too long to paste.
The office seals its key and recovery key to that. The answer is sealed under a key that only those two know, which
also proves where it came from, so no new kind of signature was needed. The TLS, the framing and the loop that bounds
strangers are those of the relays' joins.

The delegate posts one **board**, whole: the standing of each invitation, and one sealed roster. A reception that has lost
its disk therefore needs no recovery. A roster for each welcome would have been 3,000 copies, so each welcome has only the
key of the shared one, and that key changes with the roster.

## The code

The usual attack on a short fingerprint is to try keys until one has the same. Here that needs the invitation, the
overheard code, and a way to hide the honest application.

| option | code | cost |
| --- | --- | --- |
| A plain hash of the key | 12 characters give 2⁶⁰ hashes, and 2⁴⁸ against any of 3,000 codes | Within reach. It needs 20 characters or so. |
| Commit, then a nonce from the delegate | 6 digits would do | No code appears until the delegate has polled, so its key must be unlocked all day. |
| Argon2id of the application | 12 characters | `approve` would work out one for each waiting office: minutes at 3,000. |
| **10 bits that name the invitation, and 50 of Argon2id** | 12 characters | About three invitations to check at 3,000. A forger needs 2⁵⁰ hashes of 64 MiB. |

The code covers the recovery key too, or an interceptor who knew the public key could lodge a false one.
`delegate invitations` shows no codes: a list would be approved without the telephone call.

## The recovery key

It is sealed under the delegate's key. The root's would keep it offline, but a restore would then need a trip to the
safe, and retired root keys are destroyed. A thief of the delegate's key can already take any office's future mail. The
price is that he now also opens backups that he gets hold of, and that a retired delegate's folder must be kept.

## Repeats

Nothing is random that has to be the same twice. A line comes from the delegate's key and a stored salt, and an
application from the line and the office's key. So each command can be killed and run again, and importing the sheet
again voids no line that is on its way. One exception is deliberate: adding `--preapproved` makes a new line, since the
old one may have gone by any route. Preapproval is off by default, because whoever uses such a line first is the office.

`approve` lodges, then signs, then writes its book, then posts. With the book first, a crash would leave a used invitation
and no office, and some later command would have to sign unasked. `killed_at_each_step.py` kills the five parts at every
sync, rename and write to a socket, about 100 kills in all.

## The page

A service may not write on a stick, and someone with no terminal cannot make a secret there. So the page locks the key
under a passphrase, and the office asks for it on the same page at each start. The price is that such an office moves no
mail after a power cut until somebody types. It is served only on a loopback port that systemd holds, since any other could
be taken by a program that asks for the passphrase too. Installing the package starts no office: on a relay's host any
user could then have joined one to a network of his own. The menu entry starts it, with an administrator's password.

## Measured, and wrong guesses

3,000 rows gave 3,000 invitations in 0.3 s, posting included (dev build, a busy machine, folders in memory). A line has about
150 characters. With 3,000 offices enrolled and 3,000 more invited, the board has 290 kB, and approving one code took 0.4 s.

- I first let `approve CODE` post only after it had enrolled someone. After a reception had lost its disk, the office could
  not apply until the delegate had posted, and the delegate had nothing to approve. The test of a lost disk found it.
- The first draft would have called the reception under the lock of the delegate's folder, as other commands do with an
  office. A reception that hangs would then hold up `delegate revoke`. Invitations have a lock of their own.
- I guessed that signing for one office at a time would do. Each signing checks every name, which cost 19 ms an office in a
  roster of 3,000: a minute under the delegate's lock if all came at once. One signing for the round took 40 offices from 0.87 s to
  0.22 s, the same as one. Inviting 3,000 beside 3,000 took 5.2 s, since each unknown name was given spelling suggestions. It now takes 0.4 s.
- A successor's invitation first outlived its office's revocation, though it may lie on the very machine that was seized.
- A folder that had applied with a forged invitation would have gone on with a true one, under a key whose recovery key
  the forger has. It now keeps to the first delegate that it has applied to.

## What an independent tester (a model) found

| find | cure |
| --- | --- |
| With another program on port 7480, the menu entry opened that program's page, which could ask for the passphrase. `systemctl start` succeeds although the socket has failed. | The entry looks at the socket again, and refuses. |
| The page was unlocked for all of the machine's users at once. One who had seen the invitation, which is meant to be no secret, was given a lasting personal link. | The page draws a secret as it loads, and the office goes on only for the page that gave the passphrase. Asking again after the approval was the other option, but left the proxy for him to choose. A key with no passphrase still has no such guard. |
| A delegate's folder that was restored from a backup reopened a withdrawn invitation. If that was preapproved, whoever had it was enrolled. | The reception never reopens one. Telling the delegate would have let a seized reception end 3,000 lines for good, unless endings were sealed. Refusing is a power that it has anyway. If its disk is lost too, the line works again, so the guide says to withdraw it anew. |
| The parser took no line with `> ` before it, in quotation marks, after a chat's name and time, or as its row of `invitations.csv`, which the guide says to send. | The line is looked for in the text, and its checksum shows its end. Two different ones are refused. `join` still wants it to begin on the first line of its input. |

These showed nothing wrong:

- Power cuts at each write and sync of `invite`, `join` and `approve` (`power_cut_at_each_step.py`).
- 200 preapproved joins at once, all done in 12 s. One more took 2.7 s beside 500 junk connections a second.
- Sheets in UTF-16, with semicolons, `sep=` or bare carriage returns. Windows-1252 and a workbook are refused with the cure.
- The lodged key, with `key adopt` on a successor and with `restore` on one that had already run.
- `approve` as root on a user's folder, rebound host names, other content types, and short passphrases.

An application does not prove that its sender holds the key in it. So the holder of a preapproved line can enrol a signer's
public key as his office. A relay's or another office's is refused, and holds up nobody.
