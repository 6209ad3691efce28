#include "mount/names/claimed_names.h"

#include <ranges>

#include "client/claims/name_claim.h"
#include "client/leases/leases.h"
#include "client/names/name_cache.h"

namespace wick::mount {
namespace {

using State = ClaimedName::State;

// Whoever lists the directory must ask every holder, so a file that takes long to write gives its name back,
// and claims it again at its close.
constexpr Duration kKeptIdle = 500ms;
constexpr Duration kGuessKept = 1500ms;
constexpr size_t kMostClaimed = 1024;
constexpr size_t kMostChangesNoted = 256;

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
  if (claimed && claimed->is_unused_guess) {
    changed_.wait_for([&] { return claimed->state != State::asked; });
    const uint64_t version = claimed->entry ? claimed->entry->version : 0;
    if (std::exchange(claimed->is_unused_guess, false) && if_version.value_or(version) != version)
      give_back_soon(directory, name);
    claimed = find(directory, name);
  }
  note_change(directory, name);
  if (claimed && claimed->state == State::returning) {
    changed_.wait_for([&] { return claimed->state == State::ended; });
    claimed = find(directory, name);
  }
  if (!claimed) {
    if (claimed_.size() >= kMostClaimed) return false;
    claimed = begin(directory, name, if_version);
  }
  changed_.wait_for([&] { return claimed->state != State::asked; });
  claimed->last_used = loop_.now();
  return find_open(directory, name) == claimed;
}

ClaimedNameRef ClaimedNames::begin(const Capability& directory, const std::string& name,
                                   std::optional<uint64_t> if_version) {
  auto claimed = claimed_[{directory.object, name}] = std::make_shared<ClaimedName>(directory, name);
  keepers_.spawn([this, claimed, if_version] { keep(claimed, if_version); });
  return claimed;
}

bool ClaimedNames::guess(const Capability& directory, const std::string& name, std::optional<Entry> entry) {
  // The job's own change may still be on its way, and no claim of its own would hold that up.
  const bool may_have_changed =
      changed_names_.size() >= kMostChangesNoted || changed_names_.contains({directory.object, name});
  if (may_have_changed || find(directory, name) || claimed_.size() >= kMostClaimed) return false;
  ++loop_.counter("mount_names_guessed_total");
  const ClaimedNameRef claimed = begin(directory, name, entry ? entry->version : 0);
  claimed->is_unused_guess = true;
  claimed->entry = std::move(entry);
  return true;
}

void ClaimedNames::guess_directory(const Capability& directory, const std::string& name, uint32_t spares) {
  if (guess(directory, name, std::nullopt)) find(directory, name)->spares_wanted = spares;
}

void ClaimedNames::await_guess(const Capability& directory, const std::string& name) {
  if (const ClaimedNameRef found = find(directory, name); found && found->is_unused_guess)
    changed_.wait_for([&] { return found->state != State::asked; });
}

ClaimedNameRef ClaimedNames::find_made(const Capability& directory, const std::string& name) {
  ClaimedNameRef found = find(directory, name);
  if (!found || !found->has_directory) return nullptr;
  // Through a different capability its entry would show different rights.
  if (found->directory == directory && found->claim->safe_until() > loop_.now()) return found;
  recall(*found);
  return nullptr;
}

ClaimedNameRef ClaimedNames::find_guess(const Capability& directory, const std::string& name) const {
  const ClaimedNameRef found = find_open(directory, name);
  if (!found || !found->is_unused_guess || found->directory != directory) return nullptr;
  // Only a lease says that the capability has not been revoked.
  Session& session = client_.session;
  const bool is_valid = session.name_cache().cached(directory) != nullptr &&
                        session.leases().use(group_of(directory.object)) > loop_.now();
  return is_valid ? found : nullptr;
}

std::unique_ptr<Reservation> ClaimedNames::reserve(const Capability& directory, const std::string& name) {
  const ClaimedNameRef found = find(directory, name);
  if (!found || !found->is_unused_guess || found->entry) return nullptr;
  changed_.wait_for([&] { return found->state != State::asked; });
  if (find_open(directory, name) != found || !found->is_unused_guess || !take(directory, name, 0))
    return nullptr;
  return found->reservations.reserve(name).value_or(nullptr);
}

void ClaimedNames::note_change(const Capability& directory, const std::string& name) {
  if (changed_names_.size() < kMostChangesNoted) changed_names_.emplace(directory.object, name);
  const ClaimedNameRef found = find(directory, name);
  if (found && (std::exchange(found->has_directory, false) || found->is_unused_guess)) begin_return(*found);
}

// One thread sees a claim through its whole life.
void ClaimedNames::keep(const ClaimedNameRef& name, std::optional<uint64_t> if_version) {
  if (ask_for(*name, if_version) && name->state == State::asked) {
    ++loop_.counter("mount_names_claimed_total");
    name->state = State::held;
    name->last_used = loop_.now();
    changed_.notify_all();
    const auto ends = [&] { return name->last_used + (name->is_unused_guess ? kGuessKept : kKeptIdle); };
    while (name->state == State::held && loop_.now() < ends())
      changed_.wait(std::min(ends(), loop_.now() + kKeptIdle));
    if (name->state == State::held) name->state = State::returning;
    if (name->state == State::returning) settle_(*name);
  }
  end(name);
}

Result<void> ClaimedNames::ask_for(ClaimedName& name, std::optional<uint64_t> if_version) {
  const auto recalled = [this, &name](const proto::RecallRequest&) {
    guess_recalled_ |= name.is_unused_guess;
    recall(name);
    return Claim::answer(proto::RecallReply::RELEASED);
  };
  name.claim = std::make_unique<Claim>(client_, Claim::Handlers{recalled});
  proto::ClaimTerms terms;
  terms.set_is_guess(name.is_unused_guess);
  terms.set_spares(name.spares_wanted);
  // The claim ends the node's lease on the name. The job has done nothing there yet, so its own mount must
  // drop the name too.
  Client client = client_;
  if (name.is_unused_guess) client.watcher = nullptr;
  return claim_name(client, *name.claim, name.directory, name.name, if_version, terms, &name.spares);
}

void ClaimedNames::begin_return(ClaimedName& name) {
  if (name.state != State::ended) name.state = State::returning;
  changed_.notify_all();
}

void ClaimedNames::recall(ClaimedName& name) {
  begin_return(name);
  changed_.wait_for([&] { return name.state == State::ended; });
}

void ClaimedNames::give_back(const Capability& directory, const std::string& name) {
  if (const ClaimedNameRef claimed = find(directory, name)) recall(*claimed);
}

void ClaimedNames::give_back_soon(const Capability& directory, const std::string& name) {
  note_change(directory, name);
  if (const ClaimedNameRef claimed = find(directory, name)) begin_return(*claimed);
}

void ClaimedNames::end(const ClaimedNameRef& name) {
  if (name->state != State::ended) claimed_.erase({name->directory.object, name->name});
  name->state = State::ended;
  if (name->claim) name->claim->release_soon();
  changed_.notify_all();
}

}  // namespace wick::mount
