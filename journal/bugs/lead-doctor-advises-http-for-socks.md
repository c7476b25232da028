# `doctor` told an office with a SOCKS proxy to write `http://`

**Found by.** An independent tester (a model).

**How it showed.** The proxy refused the login, and the advice was `proxy = "http://USER:PASSWORD@HOST:PORT"`, which would not work.

**Cause.** The advice named one kind of proxy.

**Fix.** It says to put them after the setting's own `http://` or `socks5://`.

**Test.** `doctor_tells_a_proxy_that_is_down_from_one_that_wants_a_login_or_forbids_the_port` checks the words.

**Left.** The tester also saw about 1,000 refused logins in 20 s, which may lock an account. That was [fixed later](refused-login-is-tried-without-end.md). Its office had been running. One that starts with a wrong login tried 69 times in 25 s at an HTTP
proxy, and under 200 times in 30 s at a SOCKS one, also with mail waiting.
