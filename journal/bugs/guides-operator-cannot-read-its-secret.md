# The guide's join service cannot read its key's secret

**Found by.** An independent tester (a model), after 0.7.0.

**Promise.** Step 1 of docs/deployment.md locks the operator's key, and `systemctl enable --now splitmesh-operator@operator` then serves joins.

**How it shows.** With `--key-file`, the unit never starts, since it cannot read the secret.

**Cause.** `key new` makes the secret as root, for root alone. [The fix for offices](guides-office-cannot-read-its-secret.md) covers only `init office`, and the guide has no step for a locked operator's key.

**Fix.** The guide prints the `chown`, and the test runs the guide's lines. `key new` cannot do it: it does not know whose key it makes, and the root's must not go to a service's user.

**Test.** `package/guides_operator_cannot_read_its_secret.py`
