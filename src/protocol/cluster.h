// The shape of a cluster: its groups, its object numbers and its keys.
//
// Each replicated group has a port, which every server listens on; those that do not lead it point to the
// one that does. An object number is 16 bits of group, 8 of kind and 40 of sequence, and is never reused.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "wick/capability.h"

namespace wick {

using ServerId = uint32_t;  // From 1.
using GroupId = uint16_t;

inline constexpr GroupId kLocateGroup = 0;
inline constexpr GroupId kRunGroup = 1;
// A name group holds directories and file records together, so that a create and its name share a commit.
inline constexpr GroupId kFirstNameGroup = 2;
// A cluster is founded with these. More may be added, and the cluster's map says how many there are.
inline constexpr GroupId kFoundedNameGroups = 12;
inline constexpr GroupId kFoundedGroups = kFirstNameGroup + kFoundedNameGroups;
// All of these have a port in the map from the start, so a node that is behind can follow any capability.
inline constexpr GroupId kMostNameGroups = 48;
inline constexpr GroupId kMostGroups = kFirstNameGroup + kMostNameGroups;

// "locate", "run", "names-0" and so on.
std::string group_name(GroupId group);

enum class ObjectKind : uint8_t {
  directory = 1,
  file = 2,
  job = 3,
  // Passes are objects of the locate group that any server honours. The sequence is the account's number.
  file_pass = 4,   // Save files; the "file-service capability".
  run_pass = 5,    // Submit jobs; the "run-service capability".
  pool_pass = 6,   // Join the pool as a processor.
  admin_pass = 7,  // Manage accounts and servers.
  // The one object that only servers hold: consensus, copies, repair, fences and references.
  server_pass = 8,
  // No pass. It can only be exchanged, once, for its account's pool pass.
  ticket = 9,
  // Only in notices to caches: the account with this sequence has been removed, or it marks grants that
  // ended.
  removed_account = 32,
  // Only in notices and steps: all of a group's link sets, each of which is one name of it.
  link_sets = 33,
};

constexpr uint64_t object_number(GroupId group, ObjectKind kind, uint64_t sequence) {
  return uint64_t{group} << 48 | uint64_t{static_cast<uint8_t>(kind)} << 40 | sequence;
}
// A directory as a snapshot shows it has this bit, and the snapshot's number in the bits that its group and
// kind leave free. See protocol/frozen.h.
constexpr bool is_frozen(uint64_t object) { return (object >> 47 & 1) != 0 && object >> 63 == 0; }
constexpr GroupId group_of(uint64_t object) {
  return static_cast<GroupId>(is_frozen(object) ? object >> 48 & 63 : object >> 48);
}
constexpr ObjectKind kind_of(uint64_t object) {
  return is_frozen(object) ? ObjectKind::directory : static_cast<ObjectKind>(object >> 40 & 0xff);
}
constexpr uint64_t sequence_of(uint64_t object) { return object & ((uint64_t{1} << 40) - 1); }

// A link set counts a file's hard links. Its number is its group, followed by seven random bytes.
constexpr uint64_t link_set_number(GroupId group, uint64_t random) {
  return uint64_t{group} << 56 | random >> 8;
}
constexpr GroupId group_of_link_set(uint64_t set) { return static_cast<GroupId>(set >> 56); }
constexpr uint64_t link_sets_object(GroupId group) { return object_number(group, ObjectKind::link_sets, 0); }

// In a notice to caches, this name says that only the directory's time has changed. No entry can have it.
inline constexpr std::string_view kDirectoryTime = ".";

// The first user, made by founding, with a pass of each kind and the root of the whole name space.
inline constexpr uint64_t kFounderAccount = 1;
// Exists from founding with generation 0, as do the founder's passes.
inline constexpr uint64_t kRootDirectory = object_number(kFirstNameGroup, ObjectKind::directory, 1);

// Keys that the servers' disks depend on come from the first secret, and all authority from the present one.
struct ClusterSecret {
  ClusterSecret() = default;
  ClusterSecret(const Secret& secret)
      : present(secret), first(secret) {}  // NOLINT(google-explicit-constructor)
  ClusterSecret(const Secret& now, const Secret& at_founding) : present(now), first(at_founding) {}

  bool is_changed() const { return present != first; }
  bool operator==(const ClusterSecret&) const = default;

  Secret present{};
  Secret first{};
};

// Everything that follows from the cluster's secret, which only servers hold.
class ClusterKeys {
 public:
  explicit ClusterKeys(const ClusterSecret& secret);

  // The port on which any server answers locate queries. It names the cluster.
  const PortKey& cluster_key() const { return cluster_key_; }
  const PortKey& group_key(GroupId group) const { return group_keys_.at(group); }
  const ClusterSecret& secret() const { return secret_; }
  const Mint& mint() const { return mint_; }
  Secret derive(std::string_view purpose) const { return derive_secret(secret_.present, purpose); }

  // These two outlast a change of the secret, so a thief may have them too.
  Secret derive_lasting(std::string_view purpose) const { return derive_secret(secret_.first, purpose); }
  Port first_cluster_port() const;

  // A capability for a system object, on its group's port. What is shown to a caller must have the grant of
  // the capability by which it was reached, or it would outlast that.
  Capability make(uint64_t object, uint64_t generation, Rights rights, GrantId grant) const;
  // With every right and no grant: for passes, and for the servers' own use.
  Capability make(uint64_t object, uint64_t generation) const {
    return make(object, generation, kAllRights, GrantId::none);
  }

  // Servers present this to each other's own ports and group ports. Checking it needs no call.
  const Capability& server_pass() const { return server_pass_; }
  Result<void> require_server(const Capability& capability) const;

 private:
  ClusterSecret secret_;
  Mint mint_;
  PortKey cluster_key_;
  std::array<PortKey, kMostGroups> group_keys_;
  Capability server_pass_;
};

}  // namespace wick
