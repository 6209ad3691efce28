// Empty on purpose: it stands in for the C library when the preloaded library is linked.
