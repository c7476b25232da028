# A copy of `data` shows the names of scoped tokens

Found by reading, by a developer (a model), in the unreleased 0.7.0.

**How it showed.** `data/tokens-in-use` had each token's name in the clear, also after its revocation. Those are often people's names, and nothing else in `data` has any.

**Cause.** That file is the twin of the list beside `data`, where the files' own names show them anyway.

**Fix.** The twin's names are sealed under the office's own `token`. The office's key would not do, since `token create` and `token revoke` do not unlock it. If `token` has changed, a start finds each name again by a hash of name and id, among the tokens' files, the other list and the stored letters.

**Test.** `backups/copy_of_data_names_staff.py`

**Cost.** The first start after a change of `token` reads every letter. If the files beside `data` were lost too, it forgets a token that has no file and no letter.

**Left.** The twin shows how many tokens there are, and the lengths of their names. A token of 0.3 has no id, so its hash confirms a guess of its name.
