# A cache kept its own older version for good

**Found by** the independent check of the clients.

**Symptom.** At 2% loss, a mount or a processor went on serving the version that it had saved itself, long after another
machine's newer one had been acknowledged.

**Cause.** A node gets no notice of its own change, and puts the result in its cache if its lease covers the name. That
was tested when the reply came. A listing during a delayed reply brought a lease that began after both changes, so no
notice was ever due.

**Fix.** The cover must exist when the change begins. The same audit found one change that touches a name which is not
in its request: restoring a directory that a colleague had moved away turns the colleague's entry into a link. The
restorer's cache is now told of that like any other.

**Cost.** One more lookup after such a race.

**Test.** `tests/cache/own_changes_test.cc`.
