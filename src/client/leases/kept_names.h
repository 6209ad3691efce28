// The names that an isolated process's *holder*, which is Linux, answers without asking this node. No lease
// binds a holder, since it goes on answering while the node is stopped. So they are a bet, which the
// process's `OutputGate` settles.
//
// The invariant: nothing leaves the process until its holder has none of these names left, and each is known
// to have had no acknowledged change up to that moment. If one has, then nothing has left, so the command
// can be run again. The bet is made once, at the start, so nothing that has left is ever lost to it.
//
//   keeping --> returning --> checking --> sound
//                   `------------`-------> stale
#pragma once

#include <bitset>
#include <map>
#include <memory>
#include <ranges>
#include <string>

#include "client/leases/leases.h"
#include "client/names/name_cache.h"
#include "wick/threads.h"

namespace wick {

class KeptNames : public LeasedCache, public NameWatcher {
 public:
  // A process has little to gain after this long, and more and more to lose.
  static constexpr Duration kLongest = 5s;
  static constexpr size_t kMostNames = 4096;

  explicit KeptNames(const Client& client);
  ~KeptNames() override;

  // These are for the holder.

  bool is_keeping() const { return state_ == State::keeping; }
  bool is_held() const { return is_keeping() || state_ == State::returning; }
  // Whether it may keep the entry, which a lookup has just given. It must not block before it does.
  bool keep(const Capability& directory, const Entry& entry);
  bool has(uint64_t directory, std::string_view name) { return !touched_by(directory, name).empty(); }
  void wait_until_wanted_back();
  // It has none left, and no answer that is still on its way will give it one.
  void note_returned();
  // It cannot tell.
  void give_up();
  // Its process is over, so nobody needs them settled any more. Never blocks.
  void abandon();

  // These are for whoever lets something leave.

  void want_back();
  // Wants them back, and blocks until they are sound. Gives `fenced` if they are stale, or `unavailable` at
  // the deadline.
  Result<void> settle(Instant deadline);
  // Blocks until they are sound or stale.
  void wait_until_settled();
  bool is_sound() const { return state_ == State::sound; }
  bool is_stale() const { return state_ == State::stale; }

  void forget(uint64_t object, std::string_view name) override;
  void forget_group(GroupId group) override;
  void drop(const Port& port, uint64_t object, std::string_view name) override;

 private:
  enum class State : uint8_t { keeping, returning, checking, sound, stale };
  struct Name {
    Capability directory;
    Entry entry;
    // Once a change has been announced, this is the earliest that it can be acknowledged without this node.
    Instant safe_until = kNever;
  };
  using Names = std::multimap<std::pair<uint64_t, std::string>, Name>;

  std::ranges::subrange<Names::iterator> touched_by(uint64_t object, std::string_view name);
  void doubt(Name& name);
  void keep_leases_running();
  Result<void> check_unchanged(const Name& name);
  void enter(State state);

  Client client_;
  Loop& loop_ = client_.session.loop();
  Leases& leases_ = client_.session.leases();
  State state_ = State::keeping;
  Names names_;
  std::bitset<kMostGroups> groups_;
  Signal changed_{loop_};
  std::shared_ptr<void> watch_;
  Threads threads_{loop_};
};

}  // namespace wick
