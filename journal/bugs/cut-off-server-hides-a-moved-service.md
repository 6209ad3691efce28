# A server that was cut off from its peers hid a moved service

**Found by** the independent check of release 0.3.0.

**Symptom.** A third of the clients never reached a service that had moved, although they reached all three servers and two of those had a majority.

**Cause.** A server that cannot ask the leader answers from its own copy. That counted as being served, so the client asked the same server every time.

**Fix.** Once an address has failed, the client asks for the leader's word, and a server that cannot get it sends the client on. Any copy will do after 2 s.

**Cost.** Without a majority, looking a port up again takes 2 s more.

**Test.** `UserServices.AServerThatIsCutOffFromItsPeersHidesNoMove`.
