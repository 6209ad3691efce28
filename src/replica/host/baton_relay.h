// Carries a server's baton over a restart of its machine, by leaving it with a peer. See batons.h.
#pragma once

#include "replica/storage/log_writer.h"

namespace wick::replica {

class BatonRelay {
 public:
  BatonRelay(MemberContext& host, Witness& witness, const std::vector<std::unique_ptr<Member>>& members)
      : host_(host), witness_(witness), members_(members) {}

  // Gives the members the baton in this machine's memory, if it is for the log that ends with that mark.
  void begin_at(uint64_t mark);
  // Failing that, asks each peer for it. Blocks until the members need it no longer.
  void fetch();
  // At the end of an orderly stop. Blocks briefly.
  void leave(const proto::ClusterMap& roster, LogWriter& writer);

  // These answer a peer that does the same.
  Result<void> keep(const Baton& baton);
  Result<Baton> give_back(const Baton& sought);

 private:
  bool is_needed() const;
  void hand_out(GroupSet groups);
  Result<void> require_peers(const Baton& baton) const;

  MemberContext& host_;
  Witness& witness_;
  const std::vector<std::unique_ptr<Member>>& members_;
  bool found_ = false;
};

}  // namespace wick::replica
