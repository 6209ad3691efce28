#include "mount/names/committer.h"

#include <ranges>

#include "client/claims/reservation.h"
#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

constexpr size_t kAllChanges = size_t{1} << 30;
constexpr Duration kPatienceWithChanges = 250ms;
constexpr size_t kPageEntries = 1024;

}  // namespace

Committer::Committer(const Client& client, ClaimedDirectories& claimed, ClaimedNames& claimed_names,
                     std::shared_ptr<ServersClock> clock)
    : client_(client),
      claimed_(claimed),
      claimed_names_(claimed_names),
      changing_(client.session.loop(), kAllChanges),
      clock_(std::move(clock)) {}

void Committer::check_clock() {
  if (!clock_->is_due(client_.session.loop())) return;
  if (!clock_->has_been_read()) return clock_->read(client_);
  client_.session.background().spawn([clock = clock_, client = Client{client_.session, client_.login}] {
    if (clock->is_due(client.session.loop())) clock->read(client);
  });
}

template <typename Send>
auto Committer::send(std::initializer_list<Capability> directories, Send send) -> decltype(send()) {
  const Semaphore::Held changing = begin_change();
  auto result = send();
  if (!result && result.error().code == Code::outcome_unknown) {
    for (const Capability& directory : directories) claimed_.doubt(directory.object);
  }
  return result;
}

Result<std::vector<Entry>> Committer::change(const Capability& directory,
                                             std::span<const NameChange> changes) {
  for (const NameChange& change : changes) claimed_names_.give_back_soon(directory, change.name);
  std::vector<Entry> entries =
      WICK_TRY(send({directory}, [&] { return Names(client_).change(directory, changes); }));
  if (!claimed_.includes(directory.object) && std::ranges::none_of(entries, &Entry::home)) return entries;
  for (const NameChange& change : changes) {
    const auto entry = std::ranges::find(entries, change.name, &Entry::name);
    const bool amends = std::holds_alternative<NameChange::SetAttributes>(change.action);
    if (amends && change.options.modified &&
        (change.name.empty() || (entry != entries.end() && entry->kind == EntryKind::directory)))
      claimed_.set_time(change.name.empty() ? directory.object : entry->capability.object,
                        *change.options.modified);
    if (change.name.empty() || change.options.unfinished) continue;
    claimed_.changed(directory, change.name, entry == entries.end() ? nullptr : &*entry);
    if (!amends) claimed_.set_time(directory.object, wall_time());
  }
  return entries;
}

Result<Entry> Committer::change(const Target& target, NameChange::Action action, const NameOptions& options) {
  const NameChange one{target.names.empty() ? "" : target.names.front(), std::move(action), options};
  std::vector<Entry> entries = WICK_TRY(change(target.start, {&one, 1}));
  return entries.empty() ? Entry() : std::move(entries.front());
}

Result<Entry> Committer::rename(const Target& from, const Target& to, const NameOptions& options) {
  for (const Target* each : {&from, &to}) claimed_names_.give_back_soon(each->start, each->names.front());
  Entry entry =
      WICK_TRY(send({from.start, to.start}, [&] { return Names(client_).rename(from, to, options); }));
  claimed_.changed(from.start, from.names.front(), nullptr);
  claimed_.changed(to.start, to.names.front(), &entry);
  for (const Target* each : {&from, &to}) claimed_.set_time(each->start.object, entry.changed);
  return entry;
}

Result<std::pair<std::optional<Entry>, Entry>> Committer::hard_link(const Target& from, uint64_t serial,
                                                                    const Target& to) {
  for (const Target* each : {&from, &to}) claimed_names_.give_back_soon(each->start, each->names.front());
  const Entry second =
      WICK_TRY(send({from.start, to.start}, [&] { return Names(client_).hard_link(from, serial, to); }));
  claimed_.changed(to.start, to.names.front(), &second);
  claimed_.set_time(to.start.object, second.changed);
  const Result<Entry> first = Names(client_).lookup(from);
  first ? claimed_.changed(from.start, from.names.front(), &*first) : claimed_.doubt(from.start.object);
  return std::pair(first ? std::optional(*first) : std::nullopt, second);
}

Result<std::unique_ptr<Reservation>> Committer::reserve(const Target& target,
                                                        std::function<void()> on_recall) {
  claimed_names_.note_change(target.start, target.names.front());
  return send({}, [&] { return reserve_name(client_, target, std::move(on_recall)); });
}

void Committer::claim(std::span<const WantedClaim> wanted) {
  if (wanted.empty()) return static_cast<void>(begin_change());
  Loop& loop = client_.session.loop();
  // The wait is short, because later changes queue behind it, and another machine's recall may need one of
  // them.
  const Semaphore::Held alone = changing_.acquire(kAllChanges, loop.now() + kPatienceWithChanges);
  if (!alone) return;
  std::ignore = parallel_for(loop, wanted.size(), wanted.size(), [&](size_t index) {
    claimed_.claim(wanted[index]);
    return Result<void>();
  });
}

Result<Entry> Committer::make_claimed_directory(const Target& target, uint32_t mode) {
  claimed_names_.give_back_soon(target.start, target.names.front());
  Entry entry = WICK_TRY(send({target.start}, [&] { return claimed_.make_at_servers(target, mode); }));
  claimed_.changed(target.start, entry.name, &entry);
  claimed_.set_time(target.start.object, entry.changed);
  return entry;
}

Result<Leased<std::optional<Entry>>> Committer::lookup(const Client& reader, const Capability& directory,
                                                       std::string_view name) {
  for (;;) {
    if (const ClaimedRef own = WICK_TRY(claimed_.find_confirmed(directory, reader.deadline()))) {
      const Entry* entry = own->find(name);
      return Leased{entry == nullptr ? std::nullopt : std::optional(*entry), claimed_.fresh_until(*own)};
    }
    if (const ClaimedNameRef made = claimed_names_.find_made(directory, std::string(name))) {
      const Instant until =
          std::min(made->claim->safe_until(), client_.session.loop().now() + usable_part(kCacheLease));
      return Leased{made->entry, made->state == ClaimedName::State::held ? until : Instant()};
    }
    if (const ClaimedNameRef guess = claimed_names_.find_guess(directory, std::string(name)))
      return Leased{guess->entry, Instant()};
    const auto lookup = lookups_.insert(lookups_.end(), {directory.object, name});
    const Finally ended([&] { lookups_.erase(lookup); });
    auto found = client_.session.name_cache().lookup(reader, directory, name);
    // The older version would get an inode of its own, whose writers would conflict with this mount's save.
    const bool overtaken = found && (found->value ? found->value->version : 0) < lookup->saved_meanwhile;
    if (!overtaken && !claimed_.includes(directory.object)) return found;
  }
}

void Committer::note_saved(const Capability& directory, const Entry& entry) {
  for (Lookup& lookup : lookups_) {
    if (lookup.directory == directory.object && lookup.name == entry.name)
      lookup.saved_meanwhile = std::max(lookup.saved_meanwhile, entry.version);
  }
}

Result<Leased<std::vector<Entry>>> Committer::list_page(const Client& reader, const Capability& directory,
                                                        std::string_view after, Instant began) {
  for (;;) {
    if (const ClaimedRef own = WICK_TRY(claimed_.find_confirmed(directory, reader.deadline()))) {
      std::vector<Entry> page;
      for (auto each = own->entries.upper_bound(after);
           each != own->entries.end() && page.size() < kPageEntries; ++each)
        page.push_back(each->second);
      return Leased{std::move(page), claimed_.fresh_until(*own)};
    }
    auto page = client_.session.name_cache().list_page(reader, directory, after, began);
    if (!claimed_.includes(directory.object)) return page;
  }
}

Result<Leased<int64_t>> Committer::directory_time(const Client& reader, const Capability& directory) {
  if (const ClaimedRef own = WICK_TRY(claimed_.find_confirmed(directory, reader.deadline())))
    return Leased{own->modified, claimed_.fresh_until(*own)};
  return client_.session.name_cache().directory_time(reader, directory);
}

std::optional<Leased<int64_t>> Committer::known_directory_time(const Capability& directory) {
  if (const ClaimedRef own = claimed_.find_open(directory))
    return Leased{own->modified, claimed_.fresh_until(*own)};
  return client_.session.name_cache().known_directory_time(directory);
}

Result<std::optional<Entry>> Committer::current(const Target& target) {
  if (claimed_.find(target.start) || claimed_names_.find_made(target.start, target.names.front()))
    return WICK_TRY(lookup(client_, target.start, target.names.front())).value;
  Result<Entry> entry = Names(client_).lookup(target);
  if (!entry && entry.error().code == Code::not_found) return std::nullopt;
  return WICK_TRY(std::move(entry));
}

}  // namespace wick::mount
