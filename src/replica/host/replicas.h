// All the replicated groups of one server. They share its log, its syncs and its heartbeats.
//
// Nobody assigns groups to servers: members and preferred leaders follow from the roster, and each group's
// leader moves its own group towards that, one change at a time.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "platform/bad_sectors.h"
#include "platform/disk.h"
#include "protocol/cluster.h"
#include "protocol/common.pb.h"
#include "replica/group.h"
#include "replica/host/witness.h"

namespace wick {

struct GroupStatus {
  ServerId leader = 0;            // As far as this server knows; 0 if it does not.
  std::vector<ServerId> members;  // Empty if this server does not know.
  bool member = false;
  bool trusted = false;     // Its copy counts when others recover.
  bool voting = false;      // A member that has recovered and caught up.
  std::string waiting_for;  // For a member that is not voting: why, in one line.
  uint64_t applied = 0;
  uint32_t version = 0;  // As of that entry.
};

// The defaults suit every cluster. Tests shrink them, to reach rare paths soon.
struct ReplicaLimits {
  uint64_t log_file_bytes = 16 << 20;  // Written to one of the log's two files before turning to the other.
  uint64_t kept_log_bytes = 32 << 20;  // In memory, for each group.
  uint64_t archived_log_bytes = 2ULL << 30;  // On disk. A member further behind than both gets a snapshot.
  size_t cache_bytes = 128 << 20;            // For recently read keys.
  Duration reply_lifetime = 5min;
  size_t replies = 200'000;                             // For each group.
  std::optional<VersionRange> versions = std::nullopt;  // As in `KernelLimits`.

  VersionRange spoken() const { return versions.value_or(built_versions()); }
};

class Replicas {
 public:
  // Writes the first state of every group to an empty disk. Each founder does this once, with the same list
  // and version.
  static Result<void> found(Loop& loop, Disk& disk, ServerId self,
                            const std::vector<proto::ServerRecord>& founders,
                            ProtocolVersion version = built_versions().newest);

  // Blocks while it reads the disk, which may be empty, old or damaged. Adds its service to `own_port`.
  // `consent` is asked, then and later, before a log or a store is set aside for a bad sector.
  static Result<std::unique_ptr<Replicas>> open(Kernel& kernel, Disk& disk, const ClusterKeys& keys,
                                                ServerId self, Server& own_port, const Consent& consent,
                                                const ReplicaLimits& limits = {}, WitnessRecord record = {});
  virtual ~Replicas() = default;

  // For any id below `kMostGroups`, whether or not that group has been added yet.
  virtual Group& group(GroupId id) = 0;
  // How many groups this server has heard of.
  virtual GroupId groups() const = 0;
  // Once the machines and services have been added. Blocks while the machines load.
  virtual void start() = 0;
  // Blocks for up to a second while it hands its leaderships to other members, ahead of a clean stop.
  virtual void hand_over() = 0;
  // Cancels every thread, so that machines and services can be destroyed.
  virtual void stop() = 0;

  // Called before `start` and whenever the map changes. Only a map with a version above 0, which has come
  // from the locate table, may change a group's members.
  virtual void set_roster(const proto::ClusterMap& map) = 0;

  // Call it before `start`. `listener` is told whenever this server hears that a group has a new leader, and
  // must not block.
  virtual void on_new_leader(std::function<void(GroupId, ServerId)> listener) = 0;
  virtual GroupStatus status(GroupId id) const = 0;
  // The cluster's protocol version, as far as this server has heard. See protocol/gates.h.
  virtual uint32_t version() const = 0;
  // What this server cannot vouch for in the data that it started with; or empty.
  virtual std::string_view caution() const = 0;

  // Whether a recovery since this start has left that server out, and it has not come back.
  virtual bool is_given_up(ServerId server) const = 0;
  // Adds what the last recovery took in, to a stored roster that may be older.
  virtual void complete(proto::ClusterMap& roster) const = 0;
  // It changes at each recovery. Nothing that comes from another era may be believed.
  virtual uint64_t era() const = 0;
  // The latest era whose beginning may have lost acknowledged changes of the group; or 0.
  virtual uint64_t era_of_last_loss(GroupId group) const = 0;
  // Call it before `start`. `listener` must not block.
  virtual void on_new_era(std::function<void()> listener) = 0;
  // Why no group serves, if a witness has stopped the cluster; else empty.
  virtual std::string dispute() const = 0;
  // Of the points whose groups it has copies of.
  virtual bool lacks_latest(const std::vector<proto::GroupPoint>& points, Address witness) const = 0;
  // Why this server must stop, if the cluster has gone on without its data, or to a version that it lacks;
  // else empty.
  virtual std::string refusal() const = 0;
  // Whether another server has been heard since the start, and none has shown that this one must stop.
  virtual bool is_admitted() const = 0;
  // How far its log has got. See witness.h.
  virtual uint64_t progress() const = 0;
  // A copy of this server has got further, so this one must stop. See node/local/twins.h.
  virtual bool is_outrun() const = 0;
  // Such a copy was heard lately, at this very address. See rivals.h.
  virtual bool awaits_rival() const = 0;

  // Until this holds, the server may yet turn out to have a damaged store, and so to be as good as blank.
  virtual bool store_checked() const = 0;
  // The error of a write to the log or the store that is being tried again and again; else empty.
  virtual std::string disk_trouble() const = 0;
  // How long this server has run, unpaused, without hearing from that one.
  virtual Duration silence(ServerId server) const = 0;
  // The same, but the time for which that server's disk has been failing counts too. It may be this server.
  virtual Duration absence(ServerId server) const = 0;
  // Whether that server has been heard, with a working disk, since this one started.
  virtual bool has_heard(ServerId server) const = 0;
};

}  // namespace wick
