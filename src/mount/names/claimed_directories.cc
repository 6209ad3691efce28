#include "mount/names/claimed_directories.h"

#include <ranges>

#include "client/claims/claimed_mkdir.h"
#include "client/claims/claims.h"
#include "client/names/name_calls.h"
#include "protocol/claim_limits.h"
#include "protocol/safety_times.h"

namespace wick::mount {

using State = ClaimedDirectory::State;

namespace {

constexpr Duration kRefusalLasts = 2s;
// An idle claim is given back after this long, because no cache can hold a claimed directory, not even this
// node's.
constexpr Duration kKeptIdle = 2s;
constexpr size_t kMostClaimed = 4096;

// The claim that keeps others out of it.
Claim& guarantor_of(const ClaimedDirectory& directory) {
  const ClaimedRef above = directory.made_under.lock();
  const ClaimedDirectory& top = above ? *above : directory;
  return *(top.made_at ? top.made_at->claim : top.claim);
}

}  // namespace

const Entry* ClaimedDirectory::find(std::string_view name) const {
  const auto found = entries.find(name);
  return found == entries.end() ? nullptr : &found->second;
}

ClaimedDirectories::ClaimedDirectories(const Client& client, Hooks hooks)
    : client_(client),
      loop_(client.session.loop()),
      hooks_(std::move(hooks)),
      spares_wanted_(kFirstSpares),
      changed_(loop_),
      threads_(loop_),
      idle_watch_(loop_) {}

ClaimedRef ClaimedDirectories::find(const Capability& directory) const {
  const auto found = claimed_.find(directory.object);
  return found != claimed_.end() && found->second->capability == directory ? found->second : nullptr;
}

std::vector<ClaimedRef> ClaimedDirectories::all() const {
  const auto values = claimed_ | std::views::values;
  return {values.begin(), values.end()};
}

Instant ClaimedDirectories::fresh_until(const ClaimedDirectory& directory) const {
  Claim& claim = guarantor_of(directory);
  if (!directory.trusted || directory.state == State::returning || directory.state == State::ended) return {};
  return std::min(claim.safe_until(), loop_.now() + usable_part(kCacheLease));
}

ClaimedRef ClaimedDirectories::find_open(const Capability& directory) const {
  const ClaimedRef found = find(directory);
  return found && fresh_until(*found) > loop_.now() ? found : nullptr;
}

Result<ClaimedRef> ClaimedDirectories::find_confirmed(const Capability& directory, Instant deadline) {
  const auto any = claimed_.find(directory.object);
  if (any == claimed_.end()) return nullptr;
  const ClaimedRef found = any->second;
  // Through a different capability its entries would show different rights, so the claim is given back.
  if (found->capability != directory || !found->trusted) {
    give_back(found);
    return nullptr;
  }
  WICK_TRY(client_.session.claims().confirm_held(guarantor_of(*found).id(), deadline));
  return find(directory);
}

bool ClaimedDirectories::may_claim(const Capability& directory) const {
  const auto refusal = refused_until_.find(directory.object);
  return !claimed_.contains(directory.object) && claimed_.size() < kMostClaimed &&
         directory.allows(kRead | kWrite) &&
         (refusal == refused_until_.end() || refusal->second <= loop_.now());
}

void ClaimedDirectories::note_refusal(uint64_t directory) {
  if (refused_until_.size() >= kMostClaimed) refused_until_.clear();
  refused_until_[directory] = loop_.now() + kRefusalLasts;
}

ClaimedRef ClaimedDirectories::prepare() {
  const auto directory = std::make_shared<ClaimedDirectory>();
  directory->state = State::unmade;
  const std::weak_ptr weak = directory;
  // The work is done on a thread of this object's, since it ends by destroying the claim.
  const auto recalled = [this, &state = directory->state, weak](const proto::RecallRequest&) {
    // The grant may be waiting for the very machine that wants the directory.
    if (state == State::asked) state = State::ended;
    changed_.wait_for(
        [&] { return state != State::unmade || !weak.lock()->made_under.expired() || weak.lock()->made_at; });
    give_back_soon(weak.lock());
    changed_.wait_for([&] { return state == State::ended; });
    return Claim::answer(proto::RecallReply::RELEASED);
  };
  // If the claim is lost, the servers refuse any batch that rests on it.
  const auto lost = [this, weak] { forget(weak.lock()); };
  directory->claim = std::make_unique<Claim>(client_, Claim::Handlers{recalled, lost});
  return directory;
}

void ClaimedDirectories::forget(const ClaimedRef& directory) {
  directory->state = State::returning;
  directory->reservations.lose(directory->claim->id());
  if (find(directory->capability) == directory) claimed_.erase(directory->object());
  threads_.spawn([this, directory] {
    hooks_.commit(*directory);
    end(directory);
  });
}

void ClaimedDirectories::add(const ClaimedRef& directory,
                             const google::protobuf::RepeatedPtrField<std::string>& spares) {
  if (!directory->spares) directory->spares = std::make_shared<Spares>();
  if (!spares.empty()) *directory->spares = {directory, {}, true};
  for (const std::string& wire : spares) {
    if (const auto spare = Capability::from_wire(wire)) directory->spares->capabilities.push_back(*spare);
  }
  directory->last_changed = loop_.now();
  claimed_[directory->object()] = directory;
  ++loop_.counter("mount_directories_claimed_total");
  if (idle_watch_.size() == 0) idle_watch_.spawn([this] { give_back_idle(); });
  changed_.notify_all();
}

void ClaimedDirectories::claim(const WantedClaim& wanted) {
  const Capability& capability = wanted.directory;
  // The grant's entries would not show such a change.
  const uint64_t changes_under_names = hooks_.changes_under_names();
  if (!may_claim(capability) || changes_under_names == 0) return;
  const ClaimedRef directory = prepare();
  directory->capability = capability;
  directory->state = State::asked;
  directory->is_new = false;
  proto::ClaimDirectoryRequest request;
  *request.mutable_origin() = name_calls::origin_of(client_);
  *request.mutable_terms() = directory->claim->terms();
  request.mutable_terms()->set_spares(spares_wanted_);
  request.set_guess(wanted.basis == WantedClaim::Basis::guess);
  directory->claim->asked_of(group_of(capability.object));
  const Instant asked = loop_.now();
  auto reply = proto::DirectoryStub(client_.session.kernel())
                   .claim_directory(capability, request, {client_.deadline()});
  auto entries = reply ? name_calls::entries_from(*reply->mutable_entries()) : fail(reply.error());
  if (!entries || !reply->listed() || directory->state != State::asked ||
      hooks_.changes_under_names() != changes_under_names) {
    if (wanted.basis == WantedClaim::Basis::need) note_refusal(capability.object);
    return;
  }
  for (Entry& entry : *entries) directory->entries.emplace(entry.name, std::move(entry));
  directory->modified = reply->modified();
  directory->occupied = reply->occupied();
  directory->state = State::held;
  directory->claim->granted(asked, kClaimSilence);
  add(directory, reply->spares());
}

Result<Entry> ClaimedDirectories::make_at_servers(const Target& target, uint32_t mode) {
  if (claimed_.size() >= kMostClaimed || !target.start.allows(kRead))
    return Names(client_).mkdir(target, {.mode = mode});
  // A job that has used up its spare numbers is making a large tree, and this directory brings more for all
  // of it.
  const ClaimedRef parent = find(target.start);
  const bool refills = parent && parent->spares->given && !has_spare(*parent);
  if (refills) spares_wanted_ = std::min(4 * spares_wanted_, kMostSpares);
  const ClaimedRef directory = prepare();
  proto::ClaimTerms terms = directory->claim->terms();
  terms.set_spares(spares_wanted_);
  const auto [made, spares] =
      WICK_TRY(mkdir_with_claim(client_, target, {refills}, mode, *directory->claim, terms));
  directory->capability = made.capability;
  directory->modified = made.changed;
  directory->state = State::held;
  if (refills) directory->spares = parent->spares;
  add(directory, spares);
  return made;
}

bool ClaimedDirectories::has_spare(const ClaimedDirectory& parent) const {
  const ClaimedRef source = parent.spares->source.lock();
  return source && find_open(source->capability) == source && !parent.spares->capabilities.empty();
}

ClaimedRef ClaimedDirectories::make_behind(const ClaimedDirectory& parent) {
  if (!has_spare(parent) || claimed_.size() >= kMostClaimed) return nullptr;
  Spares& spares = *parent.spares;
  const ClaimedRef directory = prepare();
  directory->capability = spares.capabilities.front();
  spares.capabilities.pop_front();
  directory->spares = parent.spares;
  directory->made_under = spares.source;
  directory->modified = loop_.wall_time();
  add(directory, {});
  return directory;
}

ClaimedRef ClaimedDirectories::make_behind(const ClaimedNameRef& name) {
  const Result<Capability> first = Capability::from_wire(name->spares[0]);
  if (!first || claimed_.size() >= kMostClaimed) return nullptr;
  const ClaimedRef directory = prepare();
  directory->capability = *first;
  directory->made_at = name;
  directory->modified = loop_.wall_time();
  add(directory, name->spares);
  directory->spares->capabilities.pop_front();
  return directory;
}

void ClaimedDirectories::made(const ClaimedRef& directory, Instant asked) {
  directory->made_under.reset();
  directory->made_at = nullptr;
  if (directory->state == State::unmade) directory->state = State::held;
  directory->claim->granted(asked, kClaimSilence);
}

void ClaimedDirectories::changed(const Capability& directory, const std::string& name, const Entry* entry) {
  const auto found = claimed_.find(directory.object);
  if (found == claimed_.end()) return;
  if (found->second->capability != directory) return doubt(directory.object);
  if (entry != nullptr) {
    found->second->entries[name] = *entry;
  } else {
    found->second->entries.erase(name);
  }
}

void ClaimedDirectories::set_time(uint64_t directory, int64_t modified) {
  if (const auto found = claimed_.find(directory); found != claimed_.end())
    found->second->modified = modified;
}

void ClaimedDirectories::doubt(uint64_t directory) {
  const auto found = claimed_.find(directory);
  if (found == claimed_.end()) return;
  found->second->trusted = false;
  give_back_soon(found->second);
}

Result<std::unique_ptr<Reservation>> ClaimedDirectories::reserve(const ClaimedRef& directory,
                                                                 const std::string& name) {
  WICK_TRY(check_name(name));
  if (directory->find(name) != nullptr) return fail(Code::exists, quoted_name(name) + " exists already");
  return directory->reservations.reserve(name);
}

void ClaimedDirectories::give_back(const ClaimedRef& directory) {
  if (directory->state == State::returning)
    changed_.wait_for([&] { return directory->state == State::ended; });
  if (directory->state == State::ended) return;
  directory->state = State::returning;
  note_refusal(directory->object());
  hooks_.commit(*directory);
  directory->reservations.hand_to_servers(client_, directory->capability, directory->claim->id());
  // This comes after the reservations, because a pending version uses its name's reservation.
  hooks_.uncover_closes(directory->capability);
  end(directory);
}

void ClaimedDirectories::give_back_soon(const ClaimedRef& directory) {
  if (directory->state == State::unmade || directory->state == State::held)
    threads_.spawn([this, directory] { give_back(directory); });
}

void ClaimedDirectories::end(const ClaimedRef& directory) {
  if (find(directory->capability) == directory) claimed_.erase(directory->object());
  directory->state = State::ended;
  directory->entries.clear();
  directory->claim->release_soon();
  changed_.notify_all();
}

void ClaimedDirectories::give_back_idle() {
  while (!claimed_.empty()) {
    loop_.sleep_for(kKeptIdle / 2);
    // A tree is in use while any part of it is, so that its spare numbers stay good.
    std::set<const Spares*> in_use;
    for (const ClaimedRef& directory : claimed_ | std::views::values) {
      if (directory->last_changed + kKeptIdle > loop_.now()) in_use.insert(directory->spares.get());
    }
    for (const ClaimedRef& directory : claimed_ | std::views::values) {
      if (!in_use.contains(directory->spares.get())) give_back_soon(directory);
    }
  }
}

}  // namespace wick::mount
