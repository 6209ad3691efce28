// The kernel's tuning times. No promise depends on any of them, which the simulator checks by varying them
// from machine to machine. The times that promises do depend on are in protocol/safety_times.h. The gains and
// bounds of a control law, such as `RateControl`, depend on each other, and so stay beside its formula.
#pragma once

#include "wick/loop.h"

namespace wick::kernel {

struct Tuning {
  // The usual values; or, where the simulator asks for that, each from half to twice its usual value.
  static Tuning of(Loop& loop);

  // A server's silence. It is suspect first, and calls that may go elsewhere start looking. A busy server is
  // often silent for a while, and all its clients turning to other servers at once would make that worse.
  Duration suspect_after = 150ms;
  // Then calls that may not go elsewhere end as `outcome_unknown`.
  Duration gone_after = 5s;
  // They end sooner if all that comes back is hints that the server has forgotten the channel.
  Duration disowned_after = 500ms;
  // They also end sooner if another server has taken the port over.
  Duration superseded_after = 1500ms;
  Duration shortest_probe_gap = 1ms;
  // The same while no call is waiting for the answer.
  Duration unhurried_probe_gap = 40ms;
  Duration longest_probe_gap = 200ms;
  // A search that has lasted for seconds probes less often, down to this.
  Duration probe_gap_in_outage = 1s;
  // How long a channel with no calls goes on asking for a sign of life.
  Duration poke_lasts = 300ms;
  // The first ping of a long call goes soon enough for the call to move as soon as there is somewhere to go.
  Duration early_keep_alive = 300ms;
  Duration keep_alive = 800ms;

  // Sending again.
  Duration longest_retry_gap = 200ms;
  // The most that delays on a kernel's other channels add to a request's timer.
  Duration most_for_common_delay = 50ms;
  // The most that a server's own backlog adds.
  Duration most_for_backlog = 400ms;
  // The most that a long outage adds, at the end of which all clients come at once.
  Duration most_after_outage = 100ms;
  // A queue this deep, which outlasts a passing crowd, would only be lengthened by repeats.
  Duration deep_queue = 100ms;
  Duration passing_crowd = 500ms;
  Duration most_for_lasting_queue = 1s;
  // Without budget a request is still repeated, but too seldom to add to an overload.
  Duration unbudgeted_retry_gap = 10ms;
  // How long the wait of a server's last call is taken to foretell the next one's.
  Duration queue_memory = 200ms;
  // How long a slow answer excuses the server's silence.
  Duration overload_memory = 1s;
  Duration longest_busy_pause = 200ms;
  // A call that cannot be resent would end as `outcome_unknown` if its server had died since it was last
  // heard. After this long, finding out first is worth a round trip.
  Duration fresh_for_one_try = 200ms;
  // A durable call needs only a stamp that is well within the lifetime of stored replies.
  Duration fresh_for_stamp = 60s;

  // Lag is how long packets wait in this kernel's own socket. It delays retries once it reaches the least.
  // A wait above the most was a pause of this process, which says nothing about the next packet.
  Duration least_lag = 2ms;
  Duration most_lag = 250ms;
  Duration lag_memory = 20ms;
  // For this long after a chunk, a channel may send its small packets twice. See `ChannelEnd`.
  Duration beside_bulk = 5ms;

  // Bulk. Timers are no more exact than this, so a shorter pause between bursts is not taken.
  Duration pace_slack = 200us;
  // After this long with nothing to send, rate control starts again as on a new path.
  Duration bulk_idle_after = 200ms;
  Duration longest_chunk_probe_gap = 100ms;
  // The pause before a channel looks for a larger size of packets: after a search, and after losing large
  // ones.
  Duration size_search_gap = 60s;
  Duration small_packets_for = 250ms;

  // Holding calls back. While round trips show a queue this long, background calls wait to share packets.
  Duration long_queue = 5ms;
  Duration longest_hold = 40ms;
  // A held call that is nearer than this to its deadline gives way to the others.
  Duration time_needed = 150ms;
  // What one packet costs a server, apart from the calls in it.
  Duration packet_cost = 30us;

  // The search for a port's server.
  Duration first_search_pause = 4ms;
  Duration longest_search_pause = 50ms;
  // While some of a port's addresses answer, they know more than the resolver does.
  Duration search_before_resolving = 900ms;
  Duration first_resolve_gap = 50ms;
  Duration longest_resolve_gap = 400ms;
  Duration resolve_timeout = 10s;
  // How long an unused route keeps a hinted address, and how often unused routes are dropped.
  Duration hint_life = 1h;
  Duration route_tidy_gap = 60s;

  // Serving. For this long a copy of a queued request is ignored: `working` would cost more packets than the
  // copies.
  Duration brief_queue = 50ms;
  // Handlers that never block give way to the loop this often, so that replies leave and the socket is read.
  Duration shortest_slice = 500us;
  // Up to this, they then get as long as the loop took, so that a flood of packets leaves them some time.
  Duration longest_slice = 8ms;
  // A client that is waiting for anything sends a packet more often than this.
  Duration absent_after = 2s;
  Duration shortest_channel_tidy_gap = 100ms;
  // The loop does at most one key exchange in this time, which takes about a twentieth of it.
  Duration key_exchange_gap = 3ms;

  // Pacing. The wait from socket to handler that a server aims at, and the same while jobs need protecting.
  Duration target_wait = 20ms;
  Duration target_wait_for_jobs = 1ms;
  Duration pacing_period = 10ms;
  // Pacing starts once calls have been late for this long. A burst of reads, or another program on the core,
  // ends sooner, and pacing would only add to its delay.
  Duration lasting_overload = 100ms;
  // Pacing ends once every class has stayed within its share for this long.
  Duration pacing_memory = 250ms;
  // Gaps are cut once the server has been idle for this long.
  Duration lasting_idleness = 50ms;
  // The demand is averaged over this long, so that the backlog of a failover is not taken for an overload.
  Duration demand_memory = 500ms;
  // The least time that a change of the gaps takes to show at the server.
  Duration shortest_horizon = 20ms;
  // A class may book this far ahead before it is asked for gaps, so that a burst is not slowed.
  Duration free_bookings = 3ms;
  Duration longest_pacing_gap = 350ms;
  // A server protects jobs for this long after a job's last call.
  Duration job_memory = 2s;
  // The gap that a port with no room for more calls asks for.
  Duration gap_when_full = 100ms;
};

}  // namespace wick::kernel
