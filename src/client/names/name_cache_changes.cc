// Keeps the name cache, and the copies above it, true as names change.
#include "client/claims/claimant.h"
#include "client/leases/permits.h"
#include "client/locate/locator.h"
#include "client/names/leased_names.h"
#include "client/names/name_calls.h"
#include "protocol/safety_times.h"

namespace wick {
namespace {

constexpr size_t kDropsAtOnce = 64;

}  // namespace

Result<bool> LeasedNames::keep_all(const Leases::Ticket& ticket, const proto::Grant& grant,
                                   std::span<proto::FetchedDirectory> directories, const Fetch& fetch) {
  if (!leases_.accept(ticket, grant)) return false;
  for (proto::FetchedDirectory& each : directories) {
    const Capability capability = WICK_TRY(Capability::from_wire(each.capability()));
    const bool is_current = leases_.still_current(ticket.group, grant, capability.object);
    // A mirror must get on even if a notice overtakes every reply.
    if (!is_current && (!each.has_changes() || directories_.find(capability) == nullptr)) continue;
    if (!is_current) each.mutable_changes()->clear_covered();
    const Finally then([&] { forget_own_changes(capability, fetch); });
    if (each.has_changes()) WICK_TRY(keep_in_mirror(capability, each, ticket.sent));
    if (is_current) WICK_TRY(keep(capability, each));
  }
  if (releaser_.size() == 0) releaser_.spawn([this] { release_unused(); });
  return true;
}

// Frees the caches of groups that have been unused for so long that their leaders have forgotten this node,
// and would have it empty them anyway.
void LeasedNames::release_unused() {
  while (!directories_.empty()) {
    session_.loop().sleep_for(kRememberHolders);
    for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group) {
      if (leases_.ends(group) < session_.loop().now() - kRememberHolders) directories_.forget_group(group);
    }
  }
}

// Takes the page out of `fetched`.
Result<void> LeasedNames::keep_in_mirror(const Capability& directory, proto::FetchedDirectory& fetched,
                                         Instant sent) {
  proto::FetchedDirectory::Changes& changes = *fetched.mutable_changes();
  std::vector<Entry> page = WICK_TRY(name_calls::entries_from(*fetched.mutable_entries()));
  std::vector<Entry> changed = WICK_TRY(name_calls::entries_from(*changes.mutable_changed()));
  directories_.update(directory, [&](CachedDirectory& cached) {
    const uint64_t index = cached.mirror ? cached.mirror->index() : 0;
    if (index < changes.since() || index > changes.index()) return;
    if (changes.since() == 0) cached.mirror = std::make_shared<Mirror>(directory);
    cached.mirror->catch_up(fetched, std::move(changed), std::move(page), sent);
    if (changes.covered() && !fetched.time_hidden()) cached.modified = fetched.modified();
  });
  fetched.clear_page();
  fetched.clear_entries();
  return {};
}

Result<void> LeasedNames::keep(const Capability& directory, proto::FetchedDirectory& fetched) {
  std::vector<Entry> entries = WICK_TRY(name_calls::entries_from(*fetched.mutable_entries()));
  std::vector<Entry> found = WICK_TRY(name_calls::entries_from(*fetched.mutable_found()));
  const proto::FetchedDirectory::Page& page = fetched.page();
  directories_.update(directory, [&](CachedDirectory& cached) {
    if (fetched.has_page() && !page.open()) {
      cached.set_page(page.after(), page.has_through() ? std::optional(page.through()) : std::nullopt,
                      std::exchange(entries, {}));
      cached.mirror = nullptr;
    }
    const bool is_covered =
        (fetched.has_page() && !page.open()) || cached.whole() || !cached.through().empty();
    if (is_covered && !fetched.time_hidden()) cached.modified = fetched.modified();
    std::ranges::move(entries, std::back_inserter(found));
    for (Entry& entry : found) {
      const std::string name = entry.name;
      cached.set(name, std::move(entry));
    }
    for (const std::string& name : fetched.absent()) cached.set(name, std::nullopt);
  });
  return {};
}

void LeasedNames::forget_own_changes(const Capability& directory, const Fetch& fetch) {
  if (directories_.find(directory) == nullptr) return;
  directories_.update(directory, [&](CachedDirectory& cached) {
    for (const auto& [object, changed] : fetch.own_changes) {
      if (object == directory.object) cached.forget(changed);
    }
    for (auto each = own_changes_.lower_bound({directory.object, {}});
         each != own_changes_.end() && each->first.first == directory.object; ++each) {
      cached.forget(each->first.second);
    }
  });
}

Result<void> LeasedNames::change(const Client& client, std::span<TouchedName> touched,
                                 const std::function<Result<void>(const proto::LeaseRequest&)>& send) {
  // Only a group of this cluster may give a lease.
  const bool wants_news = !touched.empty() && touched.front().news &&
                          session_.locator().group_at(touched.front().directory.port) ==
                              group_of(touched.front().directory.object);
  const std::shared_ptr<Fetch> fetch = wants_news ? begin_fetch({}) : nullptr;
  Leases::Ticket ticket;
  WICK_TRY(while_changing(client, touched, fetch.get(), [&] {
    proto::LeaseRequest lease;
    lease.set_holder(leases_.holder());
    if (fetch) ticket = leases_.ask(group_of(touched.front().directory.object), lease);
    return send(lease);
  }));
  // The change has happened, whatever is wrong with the rest of the reply.
  if (fetch) std::ignore = keep_news(ticket, *touched.front().news, *fetch);
  return {};
}

Result<void> LeasedNames::keep_news(const Leases::Ticket& ticket, const std::string& news,
                                    const Fetch& fetch) {
  proto::FetchReply reply;
  if (!reply.ParseFromString(news)) return fail(Code::corrupt, "the reply is malformed");
  std::vector<proto::FetchedDirectory> directories = WICK_TRY(directories_in(reply));
  if (!WICK_TRY(keep_all(ticket, reply.grant(), directories, fetch)) || reply.valid_file().empty()) return {};
  const Capability file = WICK_TRY(Capability::from_wire(reply.valid_file()));
  if (group_of(file.object) == ticket.group &&
      leases_.still_current(ticket.group, reply.grant(), file.object))
    session_.permits().remember(file);
  return {};
}

Result<void> LeasedNames::while_changing(const Client& client, std::span<TouchedName> touched,
                                         const Fetch* later, const std::function<Result<void>()>& send) {
  std::vector<std::pair<TouchedName*, decltype(own_changes_)::iterator>> records;
  for (TouchedName& each : touched) {
    // A change to a whole object needs no record here, because the server notifies even its sender.
    if (each.name.empty()) continue;
    const Name name(each.directory.object, each.name);
    const CachedDirectory* cached = directories_.find(each.directory);
    // Only a cover that is there now counts. One that a fetch brings later may have begun after both this
    // change and another node's.
    const bool covered =
        cached != nullptr && (cached->spans(each.name) || cached->find(each.name) != nullptr);
    const OwnChange record{.covered = covered, .disturbed = own_changes_.contains(name)};
    const uint64_t claimant = claimant_of(client);
    const auto time = each.is_guess && cached != nullptr ? cached->time_for(claimant) : std::nullopt;
    leases_.forget(name.first, name.second);
    if (time) directories_.find(each.directory)->modified_for = {claimant, *time};
    records.emplace_back(&each, own_changes_.emplace(name, record));
  }

  bool may_yet_happen = false;
  bool succeeded = false;
  const Finally end([&] {
    for (const auto& [each, record] : records) {
      if (succeeded && each->afterwards && record->second.covered && !record->second.disturbed &&
          directories_.find(each->directory) != nullptr) {
        directories_.update(each->directory, [&](CachedDirectory& kept) {
          kept.set(record->first.second, *each->afterwards);
        });
      }
      for (Fetch& fetch : fetches_) {
        if (&fetch != later) fetch.own_changes.push_back(record->first);
      }
      own_changes_.erase(record);
    }
    if (may_yet_happen) leases_.start_afresh();
  });

  for (const auto& [each, record] : records)
    drop_from_watchers(each->directory.port, {record->first}, client.watcher);
  may_yet_happen = true;
  const Result<void> outcome = send();
  succeeded = outcome.has_value();
  may_yet_happen = !outcome && outcome.error().code == Code::outcome_unknown;
  return outcome;
}

void LeasedNames::forget(uint64_t object, std::string_view name) {
  directories_.forget(object, name);
  for (auto each = own_changes_.lower_bound({object, std::string(name)});
       each != own_changes_.end() && each->first.first == object &&
       (name.empty() || each->first.second == name);
       ++each) {
    each->second.disturbed = true;
  }
}

void LeasedNames::forget_group(GroupId group) {
  directories_.forget_group(group);
  for (auto& [name, change] : own_changes_) change.disturbed |= group_of(name.first) == group;
}

void LeasedNames::recall(const Port& port, const std::vector<proto::Notice>& notices) {
  std::vector<Name> names;
  names.reserve(notices.size());
  for (const proto::Notice& notice : notices) {
    const auto claimant = std::ranges::find_if(watchers_, [&](const auto& each) {
      return notice.claimed_by() != 0 && each.second.watcher->claimant_mark == notice.claimed_by();
    });
    if (claimant == watchers_.end()) {
      names.emplace_back(notice.object(), notice.name());
    } else {
      drop_from_watchers(port, {{notice.object(), ""}}, claimant->second.watcher);
    }
  }
  drop_from_watchers(port, names, nullptr);
}

void LeasedNames::drop_from_watchers(const Port& port, const std::vector<Name>& names,
                                     const NameWatcher* except) {
  if (watchers_.empty()) return;
  // It ends when the last drop has returned or been cancelled, and may outlive a caller that is cancelled.
  const auto ended = std::make_shared<Signal>(session_.loop());
  std::shared_ptr<void> running(nullptr, [ended](void*) { ended->notify_all(); });
  const std::weak_ptr<void> unfinished = running;
  for (auto& [id, each] : watchers_) {
    if (each.watcher == except) continue;
    each.drops->spawn([this, running, port, names, watcher = each.watcher] {
      std::ignore =
          parallel_for(session_.loop(), names.size(), kDropsAtOnce, [&](size_t index) -> Result<void> {
            watcher->drop(port, names[index].first, names[index].second);
            return {};
          });
    });
  }
  running = nullptr;
  ended->wait_for([&] { return unfinished.expired(); });
}

std::shared_ptr<void> LeasedNames::watch(NameWatcher& watcher) {
  watchers_.emplace(++last_watcher_,
                    Watcher{&watcher, leases_.expect_use(), std::make_unique<Threads>(session_.loop())});
  return {&watcher, [this, id = last_watcher_](void*) { watchers_.erase(id); }};
}

}  // namespace wick
