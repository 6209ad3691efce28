// The lease table's side of mirrors. Their holders hear of a directory's next change, whatever it is, and of
// no more until they ask again. So a change waits only for those that have looked since the one before.
#include "platform/encoding.h"
#include "replica/leases/lease_table.h"

namespace wick {
namespace {

// Beyond so many, one of them is nearly sure to lose a packet, and every change would wait for that.
constexpr size_t kMostMirrors = 64;
constexpr Duration kLongestUsualCommit = 10ms;

Topic topic_of_mirrors(uint64_t directory) { return {directory, std::string(kDirectoryTime)}; }
std::string key_of_mirrors(uint64_t directory) { return big_endian(directory).append(kDirectoryTime); }

}  // namespace

bool LeaseTable::has_room_for_mirror(uint64_t directory) {
  return mirrors_of(directory, 0).size() < kMostMirrors;
}

// A cover lasts until its notice has been acknowledged, since later changes must wait for that too. An idle
// holder gets the notice before its next lease.
std::vector<LeaseHolder*> LeaseTable::mirrors_of(uint64_t directory, uint64_t changer) {
  const std::string key = key_of_mirrors(directory);
  std::vector<LeaseHolder*> holders = others_covering(key, changer);
  std::erase_if(holders, [&](LeaseHolder* holder) {
    const uint64_t notice = holder->covered_names.at(key).warning;
    const bool knows = notice != 0 && (notice <= holder->dropped || holder->expires <= loop_.now());
    if (knows) uncover(*holder, key);
    return knows;
  });
  return holders;
}

std::shared_ptr<void> LeaseTable::forewarn_mirrors(uint64_t directory, uint64_t changer,
                                                   std::shared_ptr<void> other_warnings) {
  const std::vector<LeaseHolder*> holders = mirrors_of(directory, changer);
  if (holders.empty()) return other_warnings;
  std::shared_ptr<void> change(this, [this, kept = std::move(other_warnings)](void*) mutable {
    kept = nullptr;
    change_made_.notify_all();
  });
  for (LeaseHolder* holder : holders) {
    uint64_t& notice = holder->covered_names.at(key_of_mirrors(directory)).warning;
    if (notice == 0) notice = warn(*holder, topic_of_mirrors(directory));
    holder->foretold_change = change;
  }
  return change;
}

void LeaseTable::wait_for_foretold_change(const proto::LeaseRequest& request) {
  const std::shared_ptr<LeaseHolder> holder = find(request);
  if (!holder) return;
  const std::weak_ptr<void> change = holder->foretold_change;
  change_made_.wait_for([&] { return change.expired(); }, loop_.now() + kLongestUsualCommit);
}

bool LeaseTable::tell_mirrors(uint64_t index, uint64_t directory, uint64_t changer) {
  const std::vector<LeaseHolder*> holders = mirrors_of(directory, changer);
  for (LeaseHolder* holder : holders) {
    uint64_t& number = holder->covered_names.at(key_of_mirrors(directory)).warning;
    const LeaseHolder::Notice* sent = number == 0 ? nullptr : &holder->notices[number - holder->dropped - 1];
    if (sent != nullptr && !sent->change) {
      wait_for_warning(index, *holder, number);
    } else if (sent == nullptr || sent->change->index != index) {
      const uint64_t before = holder->last_notice();
      notify(index, topic_of_mirrors(directory), {holder});
      if (holder->last_notice() > before) number = holder->last_notice();
    }
  }
  return !holders.empty();
}

}  // namespace wick
