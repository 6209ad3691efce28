#include "mount/behind/claimed_names.h"

#include <ranges>

#include "client/claims/name_claim.h"

namespace wick::mount {
namespace {

using State = ClaimedName::State;

// Whoever lists the directory must ask every holder, so a file that takes long to write gives its name back,
// and claims it again at its close.
constexpr Duration kKeptIdle = 500ms;
constexpr size_t kMostClaimed = 1024;

}  // namespace

ClaimedNames::ClaimedNames(const Client& client, std::function<void(const ClaimedName&)> settle)
    : client_(client),
      loop_(client.session.loop()),
      settle_(std::move(settle)),
      changed_(loop_),
      keepers_(loop_) {}

ClaimedNameRef ClaimedNames::find(const Capability& directory, const std::string& name) const {
  if (claimed_.empty()) return nullptr;
  const auto found = claimed_.find({directory.object, name});
  return found == claimed_.end() ? nullptr : found->second;
}

ClaimedNameRef ClaimedNames::find_open(const Capability& directory, const std::string& name) const {
  const ClaimedNameRef found = find(directory, name);
  return found && found->state == State::held && found->claim->safe_until() > loop_.now() ? found : nullptr;
}

std::vector<ClaimedNameRef> ClaimedNames::all() const {
  const auto values = claimed_ | std::views::values;
  return {values.begin(), values.end()};
}

bool ClaimedNames::take(const Capability& directory, const std::string& name,
                        std::optional<uint64_t> if_version) {
  ClaimedNameRef claimed = find(directory, name);
  if (claimed && claimed->state == State::returning) {
    changed_.wait_for([&] { return claimed->state == State::ended; });
    claimed = find(directory, name);
  }
  if (!claimed) {
    if (claimed_.size() >= kMostClaimed) return false;
    claimed = claimed_[{directory.object, name}] = std::make_shared<ClaimedName>(directory, name);
    keepers_.spawn([this, claimed, if_version] { keep(claimed, if_version); });
  }
  changed_.wait_for([&] { return claimed->state != State::asked; });
  claimed->last_used = loop_.now();
  return find_open(directory, name) == claimed;
}

// One thread sees a claim through its whole life.
void ClaimedNames::keep(const ClaimedNameRef& name, std::optional<uint64_t> if_version) {
  if (ask_for(*name, if_version) && name->state == State::asked) {
    ++loop_.counter("mount_names_claimed_total");
    name->state = State::held;
    name->last_used = loop_.now();
    changed_.notify_all();
    while (name->state == State::held && loop_.now() < name->last_used + kKeptIdle)
      changed_.wait(name->last_used + kKeptIdle);
    if (name->state == State::held) name->state = State::returning;
    if (name->state == State::returning) settle_(*name);
  }
  end(name);
}

Result<void> ClaimedNames::ask_for(ClaimedName& name, std::optional<uint64_t> if_version) {
  const auto recalled = [this, &name](const proto::RecallRequest&) {
    recall(name);
    return Claim::answer(proto::RecallReply::RELEASED);
  };
  name.claim = std::make_unique<Claim>(client_, Claim::Handlers{recalled});
  return claim_name(client_, *name.claim, name.directory, name.name, if_version);
}

void ClaimedNames::recall(ClaimedName& name) {
  if (name.state != State::ended) give_back_soon(name.directory, name.name);
  changed_.wait_for([&] { return name.state == State::ended; });
}

void ClaimedNames::give_back(const Capability& directory, const std::string& name) {
  if (const ClaimedNameRef claimed = find(directory, name)) recall(*claimed);
}

void ClaimedNames::give_back_soon(const Capability& directory, const std::string& name) {
  const ClaimedNameRef claimed = find(directory, name);
  if (!claimed) return;
  claimed->state = State::returning;
  changed_.notify_all();
}

void ClaimedNames::end(const ClaimedNameRef& name) {
  if (name->state != State::ended) claimed_.erase({name->directory.object, name->name});
  name->state = State::ended;
  if (name->claim) name->claim->release_soon();
  changed_.notify_all();
}

}  // namespace wick::mount
