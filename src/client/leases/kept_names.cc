#include "client/leases/kept_names.h"

#include "client/names/cached_directories.h"
#include "protocol/outage.h"
#include "protocol/retry.h"
#include "protocol/safety_times.h"

namespace wick {
namespace {

constexpr Duration kLeaseCheckPause = 40ms;
// The names go back while their lease still runs, so that a failover or a cut leaves nothing to check.
constexpr Duration kTimeToReturn = 60ms;
static_assert(kTimeToReturn + 2 * kLeaseCheckPause < kRenewWhenLeft,
              "a renewal must have time to come first");
constexpr size_t kChecksAtOnce = 16;
constexpr Duration kCheckPause = 100ms;

// A name's version rises with each change, so one that was changed and changed back differs too.
bool is_same(const Entry& one, const Entry& other) {
  return one.version == other.version && one.capability == other.capability && one.changed == other.changed;
}

}  // namespace

KeptNames::KeptNames(const Client& client)
    : client_{.session = client.session, .login = client.login, .claimant = client.claimant},
      watch_(client.session.name_cache().watch(*this)) {
  client_.login.gate = nullptr;  // The gate owns this.
  leases_.add_cache(*this);
}

KeptNames::~KeptNames() {
  if (watch_) leases_.remove_cache(*this);
}

bool KeptNames::keep(const Capability& directory, const Entry& entry) {
  if (!is_keeping()) return false;
  // The leader announces changes only to what the cache has.
  const CachedDirectory* cached = client_.session.name_cache().cached(directory);
  const CachedDirectory::Answer* answer = cached == nullptr ? nullptr : cached->find(entry.name);
  if (answer == nullptr || !*answer || !is_same(**answer, entry)) return false;
  for (const auto& [key, known] : touched_by(directory.object, entry.name)) {
    if (known.directory == directory) return is_same(known.entry, entry);
  }
  if (names_.size() == kMostNames) return false;
  if (names_.empty()) threads_.spawn([this] { keep_leases_running(); });
  names_.emplace(std::pair(directory.object, entry.name), Name{directory, entry});
  groups_.set(group_of(directory.object));
  ++loop_.counter("kept_names_total");
  return true;
}

// The holder's answers do not count as uses of a lease, which would therefore lapse.
void KeptNames::keep_leases_running() {
  const Instant last = loop_.now() + kLongest;
  for (bool is_first = true; is_held(); is_first = false) {
    bool ends_soon = false;
    for (GroupId group = 0; group < kMostGroups; ++group) {
      if (groups_[group]) ends_soon |= leases_.use(group) < loop_.now() + kTimeToReturn;
    }
    if ((ends_soon && !is_first) || loop_.now() >= last) want_back();
    loop_.sleep_for(kLeaseCheckPause);
  }
}

void KeptNames::wait_until_wanted_back() {
  changed_.wait_for([this] { return !is_keeping(); });
}

void KeptNames::want_back() {
  if (is_keeping()) enter(names_.empty() ? State::sound : State::returning);
}

void KeptNames::note_returned() {
  if (!is_held()) return;
  std::vector<Name> unsure;
  const Instant now = loop_.now();
  for (auto& [key, name] : names_) {
    if (std::min(name.safe_until, leases_.ends(group_of(key.first))) <= now)
      unsure.push_back(std::move(name));
  }
  names_.clear();
  if (unsure.empty()) return enter(State::sound);
  enter(State::checking);
  ++loop_.counter("kept_names_checks_total");
  threads_.spawn([this, unsure = std::move(unsure)] {
    const Result<void> checked = parallel_for(loop_, unsure.size(), kChecksAtOnce, [&](size_t index) {
      loop_.yield();  // A cached answer does not block.
      return retry({loop_, kCheckPause}, [&] { return check_unchanged(unsure[index]); }, is_outage);
    });
    enter(checked ? State::sound : State::stale);
  });
}

// The lookup begins after the holder's last use of the name, so it sees any change that was acknowledged by
// then.
Result<void> KeptNames::check_unchanged(const Name& name) {
  const auto now = WICK_TRY(client_.session.name_cache().lookup(client_, name.directory, name.entry.name));
  if (!now.value || !is_same(*now.value, name.entry)) return fail(Code::version_conflict);
  return {};
}

void KeptNames::give_up() {
  if (is_held()) enter(State::stale);
}

void KeptNames::abandon() {
  threads_.cancel();
  want_back();
  if (!is_sound()) enter(State::stale);
}

Result<void> KeptNames::settle(Instant deadline) {
  want_back();
  changed_.wait_for([this] { return is_sound() || is_stale(); }, deadline);
  if (is_stale()) return fail(Code::fenced, "the job may have read a name that had changed");
  if (!is_sound()) return fail(Code::unavailable, "the names that the job has read are not confirmed yet");
  return {};
}

void KeptNames::wait_until_settled() {
  changed_.wait_for([this] { return is_sound() || is_stale(); });
}

void KeptNames::enter(State state) {
  state_ = state;
  if (!is_held()) names_.clear();
  changed_.notify_all();
  if (!is_sound() && !is_stale()) return;
  // An ended process is remembered for long, and must not add to the cost of every notice.
  leases_.remove_cache(*this);
  watch_ = nullptr;
  client_.claimant = nullptr;
}

// An account's removal can end any capability.
std::ranges::subrange<KeptNames::Names::iterator> KeptNames::touched_by(uint64_t object,
                                                                        std::string_view name) {
  if (kind_of(object) == ObjectKind::removed_account) return names_;
  const Names::key_type key(object, name);
  return {names_.lower_bound(key),
          name.empty() ? names_.lower_bound({object + 1, {}}) : names_.upper_bound(key)};
}

// Notices are applied before the grant that brings them extends the lease.
void KeptNames::doubt(Name& name) {
  name.safe_until = std::min(name.safe_until, leases_.ends(group_of(name.directory.object)));
  want_back();
}

void KeptNames::forget(uint64_t object, std::string_view name) {
  for (auto& [key, each] : touched_by(object, name)) {
    // That notice is from another group, whose wait this node's lease here says nothing about.
    if (group_of(object) != group_of(key.first)) each.safe_until = Instant::min();
    doubt(each);
  }
}

void KeptNames::forget_group(GroupId group) {
  for (auto& [key, each] : names_) {
    if (group_of(key.first) == group) doubt(each);
  }
}

// This holds the change up, which is what `safe_until` relies on.
void KeptNames::drop(const Port& /*port*/, uint64_t object, std::string_view name) {
  Instant until = Instant::min();
  for (const auto& [key, each] : touched_by(object, name)) {
    if (each.safe_until != kNever) until = std::max(until, each.safe_until);
  }
  if (until > loop_.now()) changed_.wait_for([this] { return !is_held(); }, until);
}

}  // namespace wick
