# No command replaced the members of a lost zone

**Found by.** The developers (models), when zones were built.

**Cause.** `replace` changes the members, which takes a majority.

**Fix.** If that fails and at least half of the voters are silent, `--lose-mail` makes the lost member's folder under its old number and address. It is then a member with an empty disk, which the start rule already covers.

**Test.** `members/lost_zone_cannot_be_replaced.py`. It now also asserts the refusal without the flag, and that earlier mail arrives.

**A wrong turn.** The test was made to wait until the office had stopped, which hid [a bug](remade-member-is-removed.md).
