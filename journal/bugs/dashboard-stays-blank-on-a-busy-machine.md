# The dashboard stayed blank on a busy machine

**Found by** CI, where `system.dashboard` and `system.dashboard_search` saw an empty page for a minute while the host stole 45% of the machine.

**Symptom.** The page's header was empty. Once its scripts run, it says within 3 s that the server does not answer, so they had never run.

**Cause.** The server gave a new connection the same second for its first request that it gives a used one for its next. Chromium asks
again when a used connection closes, but not a new one, and one lost module stops them all. A relay that held back the first request of
some connections for 1.5 s gave the same blank page, with `ERR_EMPTY_RESPONSE` for two scripts. CI kept no log of the browser, so its
failures are not proved to have had this cause.

**Fix.** A new connection has 30 s. A wait for the page that fails now prints the browser's log.

**Cost.** A connection that never asks holds one of 64 threads for 30 s.

**Test.** `test_a_new_connection_waits_longer_for_its_request_than_a_used_one`.

**Wrong guesses.** That the tests' minute was too short.
