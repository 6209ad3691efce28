# Hellos from forged addresses

Hellos had budgets for each address, each machine and the whole server. A sender that forges its address escapes the first
two, so 2,500 packets a second could use up the third and keep every new client out. Forging one client's address could
likewise use up that client's own budget.

Shares by network, or a preference for addresses seen before, were passed over without being built: a forger can claim
those addresses too, and a restarted server has seen none. What a forger cannot do is hear. So a hello that finds no
budget draws a cookie, as in DTLS and WireGuard, and one that returns its cookie has budgets of its own.

A cookie for every hello would add a round trip to every short command, so plain hellos keep their budgets. In the
simulator, under 25,000 forged hellos a second, each of 100 new clients is answered within 10 ms.

Older clients ignore a cookie and older servers send none, so the protocol's version is unchanged.
