// Carries batons over a restart of their machine, by leaving them with a peer. See batons.h.
#pragma once

#include "replica/storage/log_writer.h"

namespace wick::replica {

class BatonRelay {
 public:
  BatonRelay(MemberContext& host, Witness& witness, const std::vector<std::unique_ptr<Member>>& members)
      : host_(host), witness_(witness), members_(members) {}

  // Gives the members the baton in this machine's memory, if it is for the log that ends with that frame.
  void begin_at(const Frame& last);
  // Failing that, asks the peers for it. Blocks until the members need it no longer.
  void fetch();
  // At the end of an orderly stop. Blocks for a few seconds at most.
  void leave(const proto::ClusterMap& roster, LogWriter& writer);

  // These answer a peer that does the same.
  Result<void> keep(const Baton& baton);
  Result<Baton> give_back(const Baton& query);

 private:
  bool seeks();
  void take(const Baton& own);
  void hand_out(GroupSet groups);
  Result<void> pass_on(Baton baton, ServerId keeper);
  Result<void> require_peers(const Baton& baton) const;

  MemberContext& host_;
  Witness& witness_;
  Batons& batons_ = witness_.batons();
  const std::vector<std::unique_ptr<Member>>& members_;
  bool asking_ = false;
  bool leaving_ = false;
};

}  // namespace wick::replica
