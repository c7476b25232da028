# An audit called a sound office damaged while it sent a file

**Found by.** An independent tester (a model), on real processes, by auditing after random outages.

**How it showed.** `audit check` gave a breach for each file under way: "the office's copy is damaged, so it proves nothing".

**Cause.** A file's last piece stands for the file, and shows the first piece's exposure until it is keyed itself. The audit took an exposure to mean that a ledger must exist.

**Fix.** The list that has every piece, which only the audit reads, shows each as it is.

**Test.** `tests/bugs/outages/audit_during_a_file.py`.
