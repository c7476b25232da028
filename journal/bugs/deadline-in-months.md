# `--deadline 10M` meant ten months, with no word

**Found by.** An independent tester (a model).

**How it showed.** `send` takes `M` without a word. Whoever meant minutes has mail that can leave months late.

**Cause.** The `humantime` crate reads `m` as minutes and `M` as months. The help names only the first.

**Fix.** `--deadline` and `--timeout` refuse `M`, and say to write `m` or `months`. The joining service's `--dead-after` and `--wait` still take it: a refusal there would stop a service at its upgrade.

**Cost.** A script that gave `M` for months must spell that out.

**Test.** `a_duration_is_in_months_only_if_it_says_so`.
