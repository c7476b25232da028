# No critical alert fires when members have lost their majority

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** The critical alert CannotSend fires when "no mail could leave for 5 minutes". (docs/operations.md)

**Trigger.** An ordinary fault. Three members are cut off from each other.

**How it shows.** Each says `can_send: false` and answers sends with 503, yet has `safe_plan` 1. A real Prometheus had only the warning MemberDown pending, as for one dead member. 3 of 3 runs.

**Cause.** `metrics` in crates/api/src/monitoring/status.rs takes `can_send` from `gather`, without `group.why_not()`, which only `/v1/status` adds.

**Fix.** `CannotSend` also fires on `splitmesh_serving == 0`, so no new metric was needed. With a scoped token, `Down` fires, since such a member [refuses it](cut-off-member-serves-a-revoked-token.md).

**Test.** `no_critical_alert_without_a_majority.py`. `rules.test.yml` has the rule itself.

**Cost.** One member that is cut off for five minutes raises a critical alert, as a dead one does.
