# `ln` refused a call-only capability of a live service

**Found by** the independent check of 0.2.0 before its release.

**Symptom.** Linking a service, process or segment with only `w` gave `unavailable`. It had worked in 0.1.0.

**Cause.** The directory server asked the service for the restrictions that cannot be derived. Such ports now answer
only to a user's pass, which a server does not have.

**Fix.** The client asks, and sends them with the link.

**Cost.** The same calls, from another machine.

**Test.** `tests/system/test_foreign_links.py`.
