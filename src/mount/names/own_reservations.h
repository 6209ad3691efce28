// The names that a job has made with `O_EXCL` under one of its claims. The claim keeps others from them, so
// the servers need hear of them only if it is given back first.
#pragma once

#include <memory>
#include <set>

#include "wick/names.h"

namespace wick::mount {

class OwnReservations {
 public:
  bool empty() const { return all_->empty(); }
  // `exists` if the name is reserved already.
  Result<std::unique_ptr<Reservation>> reserve(const std::string& name);
  // Has the servers reserve each name, if the claim still stands. Blocks.
  void hand_to_servers(const Client& client, const Capability& directory, uint64_t claim) const;
  // The claim has been revoked, so another machine may have had these names. The servers will refuse their
  // saves.
  void lose(uint64_t claim) const;

 private:
  class One;
  using All = std::shared_ptr<std::set<One*>>;

  All all_ = std::make_shared<std::set<One*>>();
};

}  // namespace wick::mount
