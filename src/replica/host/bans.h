// Groups that go on without a server may reuse the terms and indexes that it has. So giving up on one *bans*
// the data that it then had, for good. Bans are counted for each server, and every envelope has all that its
// sender knows of. A server is heard only if it knows of its own, which it can learn only while it is blank.
#pragma once

#include <functional>
#include <string>

#include "replica/host/peers.pb.h"
#include "replica/raft/log.h"
#include "replica/storage/shared_store.h"

namespace wick::replica {

class Bans {
 public:
  Bans(Loop& loop, SharedStore& store, ServerId self, std::function<bool()> is_blank)
      : store_(store), self_(self), is_blank_(std::move(is_blank)), changed_(loop) {}

  // These two block, and unwind if the store is damaged.
  void load();
  void save();
  [[noreturn]] void keep_saving();

  void ban(ServerId server);
  // Whether to listen to the sender.
  bool hear(const Envelope& envelope);
  void tell(Envelope& envelope) const;
  // Why this server must stop; else empty.
  std::string refusal() const;

 private:
  void raise(ServerId server, uint32_t count);

  SharedStore& store_;
  ServerId self_;
  std::function<bool()> is_blank_;
  BanCounts known_;
  bool unsaved_ = false;
  bool banned_ = false;
  Signal changed_;
};

}  // namespace wick::replica
