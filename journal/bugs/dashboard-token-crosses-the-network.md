# The dashboard's token crossed the network in plain HTTP

**Found by** the project's own list of known issues.

**Symptom.** With `--listen 0.0.0.0`, anybody on the way could read the token, and then all that the login can.

**Cause.** `wick web` took any address.

**Fix.** It refuses any but a loopback address.

**Cost.** Browsers and Prometheus on other machines need a tunnel, or a proxy that adds TLS.

**Test.** `test_it_refuses_to_listen_beyond_loopback`, in `tests/system/test_web.py`.
