// This server's links to the others. All groups' messages for one server travel in one envelope, and several
// envelopes may be on their way at once, so a lost packet holds up only its own.
//
// Raft repairs whatever is lost, so a peer that cannot keep up drops what it has queued.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/cluster.h"
#include "protocol/common.pb.h"
#include "replica/host/peers.wick.h"
#include "replica/host/rivals.h"
#include "replica/raft/raft.h"

namespace wick::replica {

inline constexpr Duration kSnapshotPartTime = 20s;
// A server that is silent for this long may have restarted, or been recovered without the rest.
inline constexpr Duration kLapse = 500ms;

class Peers {
 public:
  struct Handlers {
    std::function<void(const Envelope&)> deliver;
    // Adds the groups that this server leads.
    std::function<void(Envelope&)> announce;
    // Adds this server's era and its disk's progress. In full, it adds what it knows of all servers.
    std::function<void(Envelope&, bool in_full)> testify;
    // Whether the sender is of this server's era. If not, it counts as silent.
    std::function<bool(const Envelope&)> recognise;
    std::function<uint64_t()> era = [] { return 0; };
  };

  Peers(Kernel& kernel, const ClusterKeys& keys, ServerId self, const Port& own_port, Handlers handlers);

  void learn(const proto::ServerRecord& server);
  // Queues a message until `flush`.
  void post(Outgoing outgoing);
  // Queues a checkpoint until an envelope leaves anyway.
  void post(ServerId to, const Checkpoint& checkpoint);
  void announce_soon();
  void flush();
  // Every `kHeartbeat`, with the time for which this server has run since the last.
  void tick(Duration running, bool disk_failing);
  void stop() { senders_.cancel(); }

  // The two halves of answering `Exchange`.
  Result<void> receive(const Envelope& envelope, Address from);
  Envelope reply_to(ServerId server);

  Result<SnapshotPart> read_snapshot(ServerId server, SnapshotCursor cursor);
  Result<LogPart> read_log(ServerId server, const LogPosition& after);
  Result<Holdings> ask_for_holdings(ServerId server, const HoldingsQuery& query);
  Result<void> leave_baton(ServerId server, const Baton& baton);
  Result<Baton> ask_for_baton(ServerId server, const Baton& sought);

  // Where each was last heard or listed.
  std::vector<proto::ServerRecord> records() const;
  // Whether a roster has named it, and it has not gone.
  bool is_listed(ServerId server) const;
  std::optional<Address> address(ServerId server) const;
  std::string name(ServerId server) const;
  Duration silence(ServerId server) const;
  Duration absence(ServerId server) const;
  bool has_heard(ServerId server) const;
  bool is_in_touch(ServerId server) const { return has_heard(server) && silence(server) < kLapse; }
  // This server, and those that have been heard since then in this era.
  std::vector<ServerId> heard_since(Instant time) const;
  // Whether the server there has been in touch for long enough to have compared its histories with this
  // one's.
  bool is_familiar(Address address) const;
  // Whether it can be reached only through another server, if at all.
  const ClusterKeys& keys() const { return keys_; }
  bool is_cut_off(ServerId server) const;

 private:
  struct Peer {
    Port port;
    Address address;
    uint64_t listed_address = 0;
    std::string name;
    bool gone = false;
    bool heard = false;
    Instant heard_at = Instant::min();
    Duration silence{};
    Duration absence{};
    Duration in_touch_for{};
    int ticks_unannounced = 0;
    Sightings sightings;
    Envelope queued;
    size_t queued_bytes = 0;
    int calls = 0;
    bool starting = false;  // A sender has been spawned, and will take whatever is queued.
  };

  static bool has_work(const Peer& peer);
  void hear(Peer& peer, const Envelope& envelope);
  void move(Peer& peer, Address address);
  void sign(Envelope& envelope, const Peer& peer) const;
  Envelope take(Peer& peer);
  void send(Peer& peer);
  Via via(ServerId server, Duration patience) const;

  Kernel& kernel_;
  const ClusterKeys& keys_;
  ServerId self_;
  std::string own_port_;
  Handlers handlers_;
  Duration own_absence_{};
  std::map<ServerId, Peer> peers_;
  int64_t& envelopes_;
  Threads senders_;
};

}  // namespace wick::replica
