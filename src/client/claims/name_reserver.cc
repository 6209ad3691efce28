#include "client/claims/name_reserver.h"

#include <ranges>

#include "client/claims/claimed_mkdir.h"
#include "client/claims/reservation.h"
#include "client/names/name_cache.h"
#include "client/names/name_calls.h"
#include "protocol/outage.h"
#include "protocol/safety_times.h"

namespace wick {
namespace {

// A lock file, or an editor's few temporary files, are no run.
constexpr size_t kShortestRun = 8;
constexpr Duration kLongestGapInRun = 1s;
constexpr Duration kUpkeepPeriod = 100ms;
constexpr Duration kKeptIdle = 500ms;
// A directory that another machine is using is left alone for this long.
constexpr Duration kSharedFor = 10s;
constexpr size_t kMostFolders = 1024;
constexpr size_t kCallsAtOnce = 32;

}  // namespace

struct NameReserver::Name {
  std::string name;
  Instant made;
  uint64_t rests_on = 0;  // The claim on the whole directory, if it was given out under one.
  std::unique_ptr<Reservation> own = nullptr;
  bool was_refused = false;  // The servers will not give it its own.
  bool has_ended = false;
};

class NameReserver::Held final : public Reservation {
 public:
  explicit Held(std::shared_ptr<Name> name) : name_(std::move(name)) {}
  ~Held() override { name_->has_ended = true; }

  uint64_t token() const override {
    if (name_->has_ended) return 0;
    return name_->own ? name_->own->token() : name_->rests_on;
  }

  Result<void> release() override {
    name_->has_ended = true;
    return name_->own ? name_->own->release() : Result<void>();
  }

  // The change may have left before the name had its own reservation, which must then be released.
  void mark_used() const override {
    name_->has_ended = true;
    name_->rests_on == 0 ? name_->own->mark_used() : name_->own.reset();
  }

 private:
  std::shared_ptr<Name> name_;
};

bool NameReserver::is_in_run() const {
  return run_.length >= kShortestRun && loop_.now() < run_.ends && folders_.size() < kMostFolders;
}

Result<std::unique_ptr<Reservation>> NameReserver::reserve(const Target& target) {
  const Key key(target.start.object, target.names.at(0));
  WICK_TRY(check_name(key.second));
  if (loop_.now() >= run_.ends) run_.length = 0;
  run_.length += std::exchange(run_.last, key) != key ? 1 : 0;
  run_.ends = loop_.now() + kLongestGapInRun;

  const FolderRef folder = WICK_TRY(folder_for(target.start));
  bool needs_call = !folder || !WICK_TRY(is_surely_free(*folder, key.second));
  const auto [first, last] = names_.equal_range(key);
  for (const auto& [unused, each] : std::ranges::subrange(first, last)) {
    const std::shared_ptr<Name> rival = each.lock();
    if (!rival || rival->has_ended) continue;
    if (rival->rests_on != 0) return fail(Code::exists, quoted_name(key.second) + " exists already");
    needs_call = true;
  }
  auto name = std::make_shared<Name>(key.second, loop_.now(), needs_call ? 0 : folder->claim->id());
  names_.emplace(key, name);
  keep_up();
  if (needs_call) name->own = WICK_TRY(reserve_name(client_, target, nullptr));
  return std::make_unique<Held>(std::move(name));
}

Result<Entry> NameReserver::make_directory(const Target& target, uint32_t mode) {
  if (!is_in_run() || !target.start.allows(kRead)) return Names(client_).mkdir(target, {.mode = mode});
  const FolderRef folder = new_folder({});
  proto::ClaimTerms terms = folder->claim->terms();
  terms.set_purpose(proto::ClaimTerms::RESERVE);
  const ClaimedMkdir made = WICK_TRY(mkdir_with_claim(client_, target, {}, mode, *folder->claim, terms));
  folder->directory = made.entry.capability;
  folders_.emplace(folder->directory.object, folder);
  keep_up();
  return made.entry;
}

NameReserver::FolderRef NameReserver::new_folder(const Capability& directory) {
  auto folder = std::make_shared<Folder>(loop_, directory);
  folder->last_used = loop_.now();
  const auto recalled = [this, &own = *folder](const proto::RecallRequest&) {
    give_up(own);
    return Claim::answer(reserve_singly(own, kNever) ? proto::RecallReply::RELEASED
                                                     : proto::RecallReply::KEPT);
  };
  folder->claim =
      std::make_unique<Claim>(client_, Claim::Handlers{recalled, [this, &own = *folder] { give_up(own); }});
  return folder;
}

void NameReserver::give_up(Folder& folder) {
  folder.is_open = false;
  if (shared_until_.size() >= kMostFolders) shared_until_.clear();
  shared_until_[folder.directory.object] = loop_.now() + kSharedFor;
}

Result<NameReserver::FolderRef> NameReserver::folder_for(const Capability& directory) {
  if (const auto known = folders_.find(directory.object); known != folders_.end())
    return known->second->directory == directory ? known->second : nullptr;
  const auto shared = shared_until_.find(directory.object);
  if (!is_in_run() || !directory.allows(kRead) ||
      (shared != shared_until_.end() && shared->second > loop_.now()))
    return nullptr;
  FolderRef folder = folders_[directory.object] = new_folder(directory);
  keep_up();
  proto::ChangeRequest request;
  *request.mutable_origin() = name_calls::origin_of(client_);
  proto::NameEdit& edit = *request.add_edits();
  edit.mutable_reserve();
  *edit.mutable_claim() = folder->claim->terms();
  folder->claim->asked_of(group_of(directory.object));
  const Instant asked = loop_.now();
  const auto taken =
      proto::DirectoryStub(client_.session.kernel()).change(directory, request, {client_.deadline()});
  taken ? folder->claim->granted(asked, kClaimSilence) : give_up(*folder);
  if (!taken && is_outage(taken.error())) return fail(taken.error());
  return folder;
}

// The lookup begins after the grant. A name that another's claim hides is never leased.
Result<bool> NameReserver::is_surely_free(Folder& folder, const std::string& name) {
  const auto stands = [&] {
    const auto known = folders_.find(folder.directory.object);
    return folder.is_open && known != folders_.end() && known->second.get() == &folder &&
           folder.claim->safe_until() > loop_.now();
  };
  if (!stands()) return false;
  folder.last_used = loop_.now();
  const auto found = WICK_TRY(client_.session.name_cache().lookup(client_, folder.directory, name));
  return !found.value && found.fresh_until > loop_.now() && stands();
}

std::vector<std::shared_ptr<NameReserver::Name>> NameReserver::resting_on(const Folder& folder) const {
  std::vector<std::shared_ptr<Name>> found;
  const uint64_t object = folder.directory.object;
  for (auto each = names_.lower_bound({object, {}}); each != names_.end() && each->first.first == object;
       ++each) {
    const std::shared_ptr<Name> name = each->second.lock();
    if (name && name->rests_on == folder.claim->id() && !name->own && !name->has_ended) found.push_back(name);
  }
  return found;
}

// If a name is refused, the change that uses it succeeds only while the directory's claim stands.
Result<void> NameReserver::reserve_singly(Folder& folder, Instant made_by) {
  const Semaphore::Held turn = folder.turn.acquire();
  const std::vector<std::shared_ptr<Name>> names = resting_on(folder);
  return parallel_for(loop_, names.size(), kCallsAtOnce, [&](size_t index) -> Result<void> {
    Name& name = *names[index];
    if (name.made > made_by || name.was_refused || name.has_ended) return {};
    auto taken = reserve_name(client_, {folder.directory, {name.name}}, nullptr, name.rests_on);
    if (!taken && is_outage(taken.error())) return fail(taken.error());
    name.was_refused = !taken;
    if (taken && !name.has_ended) name.own = *std::move(taken);
    return {};
  });
}

// A name that has its own reservation is lost in a cut only if another machine wants that very name.
void NameReserver::keep_up() {
  if (upkeep_.size() > 0) return;
  upkeep_.spawn([this] {
    while (!folders_.empty() || !names_.empty()) {
      loop_.sleep_for(kUpkeepPeriod);
      std::erase_if(names_, [](const auto& each) { return each.second.expired(); });
      for (const auto& [object, folder] : std::map(folders_)) {
        std::ignore = reserve_singly(*folder, loop_.now() - kUpkeepPeriod);
        if ((!folder->is_open || folder->last_used + kKeptIdle < loop_.now()) && resting_on(*folder).empty())
          folders_.erase(object);
      }
    }
  });
}

}  // namespace wick
