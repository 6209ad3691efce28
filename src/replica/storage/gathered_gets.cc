#include "replica/storage/gathered_gets.h"

namespace wick::replica {
namespace {

constexpr size_t kLeastParty = 8;
constexpr size_t kLargestParty = 32;

}  // namespace

struct GatheredGets::Party {
  explicit Party(Loop& loop) : ended(loop) {}

  std::vector<std::string> keys;
  std::vector<std::optional<std::string>> values;  // It is empty if each reader must read for itself.
  bool has_ended = false;
  Signal ended;
};

Result<std::optional<std::string>> GatheredGets::get(Store& store, std::string_view key) {
  if (!forming_ || forming_->keys.size() == kLargestParty) forming_ = std::make_shared<Party>(loop_);
  const std::shared_ptr<Party> party = forming_;
  const size_t place = party->keys.size();
  party->keys.emplace_back(key);
  if (place == 0) lead(store, *party);
  party->ended.wait_for([&] { return party->has_ended; });
  if (party->values.empty()) return store.get(key);
  return std::move(party->values[place]);
}

void GatheredGets::lead(Store& store, Party& party) {
  const auto close = [&] {
    if (forming_.get() == &party) forming_.reset();
  };
  const Finally end([&] {
    close();
    party.has_ended = true;
    party.ended.notify_all();
  });
  Signal idle(loop_);
  Timer when_idle(loop_, [&] { idle.notify_one(); });
  when_idle.start_when_idle();
  idle.wait();
  close();
  if (party.keys.size() < kLeastParty) return;
  ++trips_;
  if (auto values = store.get_all(party.keys)) party.values = std::move(*values);
}

}  // namespace wick::replica
