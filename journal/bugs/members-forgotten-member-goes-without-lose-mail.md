# A forgotten member's mail is given up without `--lose-mail`

**Found by** an independent tester (a model).

**Promise.** `docs/members.md`: `replace` and `remove` refuse a dead member that may have the only copy of some mail, unless `--lose-mail` is given.

**How it shows.** Three members are on disks from before a fourth was added, and wait for it. A plain `member remove 4` exits 0, and a note that only the fourth has then gives 404. `member list` does warn of that loss, but the command does not. It says that the member "erases its mail and exits", and that member, once started, stays cut off with its mail.

**Cause.** `is_forgotten` in `reconfigure/requests.rs` answers before any check, and the starting members take a plain removal as word that the member is dead. It came with the wait for forgotten members. Before that, the old disks served without asking.

**Fix.** `member remove` refuses such a member without `--lose-mail`, the advice prints that option, and the command no longer says that the member erases itself.

**Test.** `members/forgotten_member_goes_without_lose_mail.py`. `forgotten_member_can_be_given_up.py` runs the advice as printed.

**Cost.** None.
