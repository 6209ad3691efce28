// The calls that only the founder may make, on directories and files by their numbers.
#pragma once

#include "protocol/inventory.pb.h"
#include "wick/service.h"
#include "wick/session.h"

namespace wick::backup {

// A restore keeps a directory in the root under a name that begins so, until it has finished.
inline constexpr std::string_view kPartialRestore = ".restoring-";
inline constexpr std::string_view kWholeRestore = ".restoring-all-";

class Inventory {
 public:
  // `denied` for any other login.
  static Result<Inventory> of(const Client& client);

  const Client& client() const { return client_; }

  Result<proto::InventoryPage> list(uint64_t directory, const std::string& after) const;
  Result<proto::TieVerdict::State> judge(const proto::Tie& tie) const;
  Result<void> bind(const proto::Binding& binding) const;
  Result<void> enrol(const proto::Enrolment& enrolment) const;
  // With every right.
  Result<Capability> capability(uint64_t object) const;
  Result<void> join_hard_links(uint64_t directory, const std::string& name, uint64_t version,
                               uint64_t serial) const;

 private:
  Inventory(const Client& client, const Capability& pass) : client_(client), pass_(pass) {}

  Result<Via> to_group_of(uint64_t object) const;

  const Client& client_;
  Capability pass_;
};

}  // namespace wick::backup
