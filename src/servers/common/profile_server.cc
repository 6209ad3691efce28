#include "servers/common/profile_server.h"

#include <list>
#include <unordered_map>

#include "protocol/profile.wick.h"
#include "servers/common/frame_roll.h"
#include "servers/common/pass_check.h"

namespace wick {
namespace {

constexpr int64_t kMostBytesInAGroup = 16 << 20;
constexpr size_t kLargestProfile = 2 << 20;
constexpr size_t kKeySize = 32;
constexpr int64_t kOverhead = 256;

// A profile is worth storing if it is this large, or if its job has come again.
constexpr size_t kLeastStoredAtOnce = 4 << 10;
constexpr size_t kLargestStored = 256 << 10;
constexpr Duration kBetweenStores = 1min;
// Storing takes at most 256 KiB of the log a second, and four times that at once.
constexpr Duration kTimeForAStoredByte = 4us;
constexpr Duration kLongestBurst = 4s;
constexpr uint16_t kStoredProfiles = 1024;

// Each profile has one place in the store, chosen by its key, and replaces any other profile there. The value
// is its key and then its bytes.
std::string place_of(std::string_view key) {
  return "%" + big_endian<uint16_t>(get_big_endian<uint16_t>(&key[kKeySize - 2]) % kStoredProfiles);
}

class GroupProfiles final : public proto::ProfilesService, private StateMachine {
 public:
  GroupProfiles(ServerContext& context, Group& group)
      : ProfilesService(context.keys.mint()), context_(context), group_(group) {
    group.add_machine(MachineId::profiles, *this, /*commands=*/nullptr);
    group.add_service(*this);
    group.while_leading([this] {
      const Finally deposed([this] {
        while (!recency_.empty()) erase(recency_.begin());
        frames_.clear();
      });
      session_.loop().sleep_until(kNever);
    });
  }

 private:
  struct Kept {
    std::string key;
    Bytes profile;
    std::optional<Instant> stored_at;
  };
  using Recency = std::list<Kept>;

  Result<void> verify(Call& call) override {
    return check_pass(context_, call.capability, ObjectKind::pool_pass, 0);
  }

  Result<proto::Nothing> get(Call& call, const proto::ProfileKey& request) override {
    const std::string& key = request.hash();
    if (key.size() != kKeySize) return fail(Code::invalid, "the profile's key is malformed");
    if (const auto found = by_key_.find(key); found != by_key_.end()) {
      recency_.splice(recency_.begin(), recency_, found->second);
      call.reply_bulk = found->second->profile;
      return proto::Nothing();
    }
    const Bytes stored = WICK_TRY(group_.query(
        [&](View& view) -> Result<Bytes> { return Bytes(view.get(place_of(key)).value_or("")); }));
    if (!stored.view().starts_with(key)) return proto::Nothing();
    call.reply_bulk = stored.slice(kKeySize);
    if (!by_key_.contains(key)) keep({key, call.reply_bulk, session_.loop().now()});
    return proto::Nothing();
  }

  Result<proto::Nothing> put(Call& call, const proto::ProfileKey& request) override {
    Kept kept = {request.hash(), call.message.bulk};
    if (kept.key.size() != kKeySize || kept.profile.size() > kLargestProfile)
      return fail(Code::invalid, "the profile is too large, or its key is malformed");
    const auto earlier = by_key_.find(kept.key);
    const bool has_come_again = earlier != by_key_.end();
    if (has_come_again) {
      kept.stored_at = earlier->second->stored_at;
      erase(earlier->second);
    }
    const bool stores =
        (has_come_again || kept.profile.size() >= kLeastStoredAtOnce) && take_turn_to_store(kept);
    keep(kept);
    if (stores) WICK_TRY(group_.commit(MachineId::profiles, kept.key + std::string(kept.profile.view()), {}));
    return proto::Nothing();
  }

  Result<proto::JoinReply> join(Call& call, const proto::JoinRequest& request) override {
    return frames_.join(request, call.from.ip);
  }

  Result<std::string> apply(Transaction& transaction, std::string_view command) override {
    if (command.size() < kKeySize) return fail(Code::invalid, "the profile has no key");
    transaction.put(place_of(command), std::string(command));
    return std::string();
  }

  bool take_turn_to_store(Kept& kept) {
    const Instant now = session_.loop().now();
    if (kept.profile.size() > kLargestStored || (kept.stored_at && now < *kept.stored_at + kBetweenStores) ||
        stores_paid_until_ > now + kLongestBurst || !group_.require_room()) {
      return false;
    }
    stores_paid_until_ =
        std::max(stores_paid_until_, now) + std::ssize(kept.profile.view()) * kTimeForAStoredByte;
    kept.stored_at = now;
    return true;
  }

  void keep(Kept kept) {
    account(std::ssize(kept.profile.view()) + kOverhead);
    recency_.push_front(std::move(kept));
    by_key_[recency_.front().key] = recency_.begin();
    while (bytes_ > kMostBytesInAGroup) erase(std::prev(recency_.end()));
  }

  void erase(Recency::iterator kept) {
    account(-std::ssize(kept->profile.view()) - kOverhead);
    by_key_.erase(kept->key);
    recency_.erase(kept);
  }

  void account(int64_t bytes) {
    bytes_ += bytes;
    bytes_in_all_groups_ += bytes;
  }

  ServerContext& context_;
  Session& session_ = context_.session;
  Group& group_;
  Recency recency_;  // The most recently used comes first.
  std::unordered_map<std::string_view, Recency::iterator> by_key_;
  int64_t bytes_ = 0;
  int64_t& bytes_in_all_groups_ = session_.loop().counter("profile_cache_bytes");
  Instant stores_paid_until_ = {};
  FrameRoll frames_{session_.loop()};
};

struct ProfileServer final : Hosted {
  std::vector<std::unique_ptr<GroupProfiles>> groups;
};

}  // namespace

std::unique_ptr<Hosted> host_profiles(ServerContext& context) {
  auto server = std::make_unique<ProfileServer>();
  for (GroupId group = kFirstNameGroup; group < kFoundedGroups; ++group)
    server->groups.push_back(std::make_unique<GroupProfiles>(context, context.replicas.group(group)));
  return server;
}

}  // namespace wick
