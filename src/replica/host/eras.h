// Eras. Servers that go on from old data write a second history, whose terms and indexes collide with those
// of the history that was given up. So accepting old data begins an era, and servers listen only to their
// own.
//
//   choosing  A server that was told to accept its data takes no part in any group. It, and each server that
//             hears of it, saves a random token with its data and then shows it.
//   begun     Once every server of the roster has shown a token, the one with the lowest id saves a new era
//             whose *heirs* are those tokens. A server enters it if its disk has one of them, or is blank.
//
// So all the data that can ever enter the era is known when it begins, and a group that has gone back asks
// every heir before it goes on. Any other data is kept out, and is left as it is.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/common.pb.h"
#include "replica/host/peers.pb.h"
#include "replica/host/witness.h"
#include "replica/raft/log.h"
#include "replica/storage/shared_store.h"

namespace wick::replica {

class Eras {
 public:
  struct Handlers {
    std::function<bool()> is_blank;
    // Whether this server's logs have only servers and groups that this roster knows of.
    std::function<bool(const proto::ClusterMap&)> fits;
    // The era is new to this server. Only an heir may keep what its members hold.
    std::function<void(bool as_heir)> entered;
  };

  Eras(Loop& loop, SharedStore& store, const Witness& witness, ServerId self, Handlers handlers);

  // These two block, and unwind if the store is damaged.
  void load(bool old_data_accepted);
  void save() { write(record_); }
  [[noreturn]] void run();

  void set_roster(const proto::ClusterMap& roster) { roster_ = roster; }
  void give_up_on(ServerId server) { given_up_.insert(server); }
  void give_up_on_unlisted(size_t count) { unlisted_given_up_ = count; }
  void take_back(ServerId server) { given_up_.erase(server); }
  bool is_given_up(ServerId server) const { return given_up_.contains(server); }

  // Whether the sender is of this era.
  bool hear(const Envelope& envelope);
  void tell(Envelope& envelope, bool in_full) const;

  uint64_t number() const { return record_.era().number(); }
  // Whether this server's members may hear from other servers.
  bool is_open() const { return !record_.accepting() && !next_ && refusal_.empty(); }
  // Those that are still in the cluster. Nothing while they are being chosen.
  std::optional<std::vector<ServerId>> heirs() const;
  // Empty if it is open.
  std::string waiting_for() const;
  // Why this server must stop; else empty.
  const std::string& refusal() const { return refusal_; }

 private:
  void hear_of_other(ServerId from, const Era& era);
  bool is_choosing() const;
  bool is_ready() const;
  bool lacks_roster() const;
  size_t awaited_newcomers() const;
  bool is_heir_of(const Era& era) const;
  const proto::ServerRecord* present(ServerId server) const;
  std::vector<ServerId> needed() const;
  std::vector<ServerId> unready() const;
  void make_token();
  void begin_if_all_are_ready();
  void enter();
  void write(const EraRecord& record);

  Loop& loop_;
  SharedStore& store_;
  const Witness& witness_;
  ServerId self_;
  Handlers handlers_;
  proto::ClusterMap roster_;
  std::set<ServerId> given_up_;
  size_t unlisted_given_up_ = 0;

  EraRecord record_;    // As it is on disk.
  uint64_t token_ = 0;  // Each start makes its own, so that no copy of the disk has it.
  std::map<ServerId, Readiness> reports_;
  uint64_t latest_heard_ = 0;
  std::optional<Era> next_;  // It is being saved.
  std::string refusal_;
  Signal work_;
};

}  // namespace wick::replica
