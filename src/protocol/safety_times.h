// The times that the promises depend on, and the relations that they must keep. A time belongs here if one
// node relies on another's using the same value. Any other is tuning, and lives beside its code.
#pragma once

#include "wick/time.h"

namespace wick {

// The part of a lease that its holder uses, counted from when it asked. The rest allows for clocks that run
// at different rates: a time daemon may slow the holder's by a twelfth, and speed the giver's up by as much.
constexpr Duration usable_part(Duration lease) { return lease / 13 * 11; }

// Leaders

inline constexpr Duration kHeartbeat = 50ms;
// For this long after hearing from a leader, or starting, a member helps to elect no other.
inline constexpr Duration kPromise = 250ms;
// How long a leader relies on a majority's promises.
inline constexpr Duration kLease = usable_part(kPromise);
static_assert(kLease < kPromise, "a leader must stop before its successor can be elected");
static_assert(4 * kHeartbeat < kLease, "a few lost heartbeats must not cost a leader its lease");

// Caches

// How long a leader honours a cache lease. It counts from the last message that a majority had answered at
// the grant, so a leader that is cut off cannot prolong its successor's wait. This is therefore how long a
// failover takes, and also the longest that a dead holder can delay a change. See journal/failover.md.
inline constexpr Duration kCacheLease = 330ms;
// The least that a holder gets from a leader whose heartbeats are being answered.
inline constexpr Duration kShortestUsualCacheLease = usable_part(kCacheLease) - kHeartbeat;
static_assert(kLease < usable_part(kCacheLease), "a leader that may still read must have a lease to give");
// How long a leader keeps its record of a holder whose lease has run out, so that the holder can catch up.
inline constexpr Duration kRememberHolders = 10min;
// A cache lease that is in use is renewed once less than this is left.
inline constexpr Duration kRenewWhenLeft = 160ms;
// How long packaging/wick-sleep holds a pause back.
inline constexpr Duration kSuspendHeldBack = 500ms;
static_assert(kRenewWhenLeft + kHeartbeat < kShortestUsualCacheLease, "a new lease must not be due at once");
static_assert(kCacheLease <= kSuspendHeldBack, "every lease must end before a pause that was announced");

// Counted limits

// How long after an attempt is lost an order to start it may still reach its processor.
inline constexpr Duration kOrderLife = 2s;
// A processor kills an attempt that holds units once the run service has not answered for this long.
inline constexpr Duration kUnitsLease = 30s;
// How long the run service keeps a lost attempt's units from others, unless it hears that it has ended.
inline constexpr Duration kUnitsWithheld = 40s;
static_assert(kOrderLife + kUnitsLease + 1s < usable_part(kUnitsWithheld),
              "an attempt must have been killed before its units are given to another");
// A service must move sooner than that, so its processor renews its units itself. The run service keeps them
// from others for this long after a renewal, and the processor kills it a moment before its own part ends.
inline constexpr Duration kServiceUnitsLease = 2400ms;
inline constexpr Duration kServiceUnitsUsable = usable_part(kServiceUnitsLease) - 100ms;
inline constexpr Duration kServiceUnitsRenewal = 250ms;

// Users' services

// How long an instance may serve its port after asking to. Its successor waits this long.
inline constexpr Duration kPortLease = 1500ms;
inline constexpr Duration kPortRenewalPeriod = 400ms;
static_assert(kPortRenewalPeriod + kPromise + kCacheLease < usable_part(kPortLease),
              "a port's lease must outlast a change of the locate group's leader");
// How long a successor waits for the handlers that an earlier instance has started, before it has them
// fenced.
inline constexpr Duration kTimeForHandlers = 3s;
static_assert(kPortLease <= kTimeForHandlers && kTimeForHandlers + kCacheLease + 1s < 5s,
              "a service that moves must be fenced after its lease, and be reached within 5 s");
static_assert(2 * kPortLease <= 3s, "a service that has crashed must be replaced well within 3 s");

// Claims

// A holder that leaves a recall unanswered for this long loses its claims. So one that has heard that its
// claims stand may rely on them for as long.
inline constexpr Duration kClaimSilence = 2s;
// A holder that has more to do says so within this time, and the leader's calls allow for that.
inline constexpr Duration kRecallAnsweredWithin = 200ms;
inline constexpr Duration kRecallCallLimit = 500ms;
static_assert(2 * kRecallAnsweredWithin < kRecallCallLimit && 4 * kRecallCallLimit <= kClaimSilence,
              "neither a slow answer nor one pause of the leader may cost a live holder its claims");

// Files

// How often a node tells the servers of the files that it holds open.
inline constexpr Duration kHoldPeriod = 10s;
// The longest cut from the servers that an open file is promised to outlive.
inline constexpr Duration kLongestCutForOpenFiles = 35s;
// How long a file with no name is kept after its last hold.
inline constexpr Duration kHoldGrace = 65s;
// How often a draft says that it still reads from its upload, and how long a server keeps one unasked.
inline constexpr Duration kKeepPeriod = 15s;
inline constexpr Duration kSealedIdleTime = 2 * kKeepPeriod + 5s;
static_assert(
    kHoldGrace >= 2 * kHoldPeriod + kLongestCutForOpenFiles + kHoldPeriod,
    "a node first speaks of a file within two periods of opening it, a cut may begin just then, and "
    "the node speaks within a period of the cut's end");
static_assert(kSealedIdleTime > 2 * kKeepPeriod, "one lost renewal must not cost a draft its upload");

}  // namespace wick
