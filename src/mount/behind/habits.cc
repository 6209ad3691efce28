#include "mount/behind/habits.h"

#include "client/names/last_known.h"

namespace wick::mount {
namespace {

using Write = Habits::Write;

// A job that writes more does better to claim the directory.
constexpr int kMostWrites = 32;
// The last job may have been cold, and so far slower than this one.
constexpr Duration kFurthestAhead = 1s;
constexpr Duration kTimeStep = 100ms;
// After a guess has been in the way of another machine.
constexpr Duration kRest = 5s;
// After it has been in the way of the job itself, which the next of its kind would be too.
constexpr Duration kLongRest = 10min;
constexpr uint32_t kMostSlowLooks = 3;

const Write* find_like(const proto::Habits& habits, const Write& write) {
  const std::string pattern = write.pattern().SerializeAsString();
  const auto found = std::ranges::find_if(
      habits.writes(), [&](const Write& each) { return each.pattern().SerializeAsString() == pattern; });
  return found == habits.writes().end() ? nullptr : &*found;
}

}  // namespace

void Habits::begin(const CommandLine& command, ProfileStore& store,
                   std::function<bool(const std::string&)> is_declared) {
  is_declared_ = std::move(is_declared);
  store_ = &store;
  key_ = "habits " + client_.login.root.wire() + command.without_files();
  patterns_.emplace(command);
  directory_ = command.directory;
  began_ = loop_.now();
  threads_.spawn([this] {
    const Bytes wire = store_->get_bytes(key_);
    if (!last_.ParseFromArray(wire.view().data(), static_cast<int>(wire.size())) ||
        last_.writes_size() > kMostWrites)
      last_.Clear();
    if (const Duration left(last_.rests_until() - loop_.wall_time()); left > 0s && left <= kLongRest) return;
    for (const Write& write : last_.writes()) {
      // A folder that the command does not name goes with the directory in which it ran.
      if (write.pattern().has_folder() && last_.directory() != directory_) continue;
      if (write.kind() == Write::TEMPORARY) {
        if (auto path = patterns_->path_of(write.pattern())) temporaries_.push_back("/" + *path);
      } else if (write.is_likely()) {
        threads_.spawn([this, &write] { claim_ahead(write); });
      }
    }
  });
}

// Whoever lists the directory must recall the claim, so a long job takes it late.
void Habits::claim_ahead(const Write& write) {
  const std::optional<std::string> path = patterns_->path_of(write.pattern());
  if (!path) return;
  const std::string name = path->substr(path->rfind('/') + 1);
  if (is_declared_(name)) return;
  const Duration needed = write.after_ms() * 1ms;
  const Instant due = began_ + needed - kFurthestAhead;
  if (due > loop_.now()) loop_.sleep_until(due);
  if (find_like(own_, write) != nullptr) return;
  const Result<Capability> directory = find_directory(folder_of(*path));
  if (!directory || !directory->allows(kRead | kWrite) || directories_.includes(directory->object)) return;
  if (write.kind() == Write::DIRECTORY) return names_.guess_directory(*directory, name, kFirstSpares);
  NameCache& cache = client_.session.name_cache();
  std::optional<Entry> entry;
  if (const CachedDirectory* cached = cache.cached(*directory);
      cached != nullptr && cached->find(name) != nullptr) {
    entry = *cached->find(name);
  } else if (write.kind() == Write::REPLACES) {
    entry = cache.lookup(client_, *directory, name).value_or(Leased<std::optional<Entry>>()).value;
  }
  if (!directories_.includes(directory->object)) names_.guess(*directory, name, std::move(entry));
}

Result<Capability> Habits::find_directory(std::string_view path) const {
  NameCache& cache = client_.session.name_cache();
  Capability directory = client_.login.root;
  // A lookup would take a round trip for each name, and bring the trees below them too.
  if (const std::string whole(path); !last_known_directory(cache, directory, path))
    WICK_TRY(cache.prefetch(client_, {.root = directory, .paths = {&whole, 1}}));
  for (const auto part : path | std::views::split('/')) {
    const std::string_view name(part);
    if (directories_.includes(directory.object)) return fail(Code::exists);
    if (const std::optional<Capability> known = last_known_directory(cache, directory, name)) {
      directory = *known;
      continue;
    }
    const std::optional<Entry> entry = WICK_TRY(cache.lookup(client_, directory, name)).value;
    if (!entry || entry->kind != EntryKind::directory) return fail(Code::not_directory);
    directory = entry->capability;
  }
  return directory;
}

void Habits::note_write(std::string_view path, Write::Kind kind) {
  if (!patterns_ || own_.writes_size() > kMostWrites) return;
  Write write;
  *write.mutable_pattern() = patterns_->pattern_of(path.substr(1));
  write.set_kind(kind);
  write.set_after_ms((loop_.now() - began_) / kTimeStep * kTimeStep / 1ms);
  if (find_like(own_, write) == nullptr) *own_.add_writes() = std::move(write);
}

// A file that is made with `O_EXCL` and does not stay is a lock, which others want, or has a random name.
void Habits::note_gone(std::string_view path) {
  if (!patterns_ || own_.writes_size() > kMostWrites) return;
  auto& writes = *own_.mutable_writes();
  const auto found = std::ranges::find_if(writes, [&](const Write& each) {
    return each.kind() == Write::EXCLUSIVE && patterns_->path_of(each.pattern()) == path.substr(1);
  });
  if (found != writes.end()) found->set_kind(Write::TEMPORARY);
}

void Habits::note_lookup(const Capability& directory, std::string_view path) {
  const std::string name(path.substr(path.rfind('/') + 1));
  const auto like = std::ranges::find_if(
      temporaries_, [&](const std::string& each) { return differ_as_random_names(each, path); });
  if (like == temporaries_.end() || !directory.allows(kRead | kWrite) ||
      directories_.includes(directory.object) || is_declared_(name))
    return;
  if (names_.guess(directory, name, std::nullopt)) temporaries_.erase(like);
}

void Habits::note_slow_look(uint64_t directory) {
  const auto is_guess_there = [&](const ClaimedNameRef& each) {
    return each->is_unused_guess && each->directory.object == directory;
  };
  if (!patterns_ || std::ranges::none_of(names_.all(), is_guess_there) || ++slow_looks_ <= kMostSlowLooks)
    return;
  has_hindered_itself_ = true;
  for (const ClaimedNameRef& each : names_.all()) {
    if (is_guess_there(each)) names_.give_back_soon(each->directory, each->name);
  }
}

void Habits::end(bool succeeded) {
  threads_.cancel();
  if (!patterns_ || !succeeded) return;
  if (own_.writes_size() > kMostWrites) own_.clear_writes();
  own_.set_changes(changes_);
  own_.set_rests_until(last_.rests_until());
  if (has_hindered_itself_ || names_.has_guess_been_recalled())
    own_.set_rests_until(loop_.wall_time() + (has_hindered_itself_ ? kLongRest : kRest).count());
  for (Write& write : *own_.mutable_writes()) {
    const Write* before = find_like(last_, write);
    write.set_is_likely(before != nullptr || !knows_last_change());
    if (write.pattern().has_folder()) own_.set_directory(directory_);
    // A time that still serves is kept, so that most jobs have nothing to store.
    if (before != nullptr && write.after_ms() >= before->after_ms() * 2 / 3 &&
        write.after_ms() / 2 <= before->after_ms())
      write.set_after_ms(before->after_ms());
  }
  std::string wire = own_.SerializeAsString();
  if (wire == last_.SerializeAsString()) return;
  client_.session.background().spawn(
      [store = store_, key = key_, wire = Bytes(std::move(wire))] { store->put_bytes(key, wire); });
}

}  // namespace wick::mount
