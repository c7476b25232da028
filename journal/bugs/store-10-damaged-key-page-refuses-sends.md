# A bad page of idempotency keys refused every keyed send for good

**Found by.** An independent tester (a model).

**How it showed.** The office started, looked healthy, and gave 503 to each send under a key. `backup` failed too.

**Cause.** A start checked only the live tables, and a backup needed every page.

**Fix.** A backup reads a table of the history from both ends up to a bad page, and counts what it lacks. The index still knows the lost
keys, so they go in as damaged, and a repeat is refused and not sent twice. A plain office's start checks the pages of the keys and the
small tables, and replaces a bad database by such a copy. Until then the failure is `write_error`. A snapshot never leaves anything out.

**Test.** `a_bad_page_of_keys_costs_only_the_repeats_of_its_own_keys` and the test after it in `store/tests/damage.rs`;
`tests/bugs/damage/damaged_key_page_refuses_sends.py`.

**Cost.** Each start reads the table of keys. Mending needs as much free disk as `store.db` takes.

**What we got wrong, and what is left.** The first version [lost keys and ledgers](tools-1-mend-forgets-keys.md). With several bad pages in one table, all that lies between the first and the last is left out.

**Test of what is left.** `two_bad_pages_cost_nothing_that_lies_between_them` is expected to fail. No fix was tried.
