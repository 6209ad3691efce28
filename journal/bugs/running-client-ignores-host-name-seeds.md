# A running client loses servers that all move

**Found by** the outside check of release 0.1.0.

**Symptom.** After all servers had moved at once, a new client found them by their host names or in `servers.toml`, but
a running one, or its forked child, tried the old addresses for ever.

**Cause.** Seeds were turned into addresses once, when the settings were read.

**Fix.** A `ClusterAddress` has *sources*: one for each host name, and one for `servers.toml`. `SeedSearch` asks them
again, at most once a second, while the session cannot find a server.

A client whose seeds are all addresses has nothing to ask, and needs [the servers to tell it](all-servers-move-and-tell-nobody.md).

**Cost.** None while a server answers.

**Test.** tests/system/test_new_addresses.py.
