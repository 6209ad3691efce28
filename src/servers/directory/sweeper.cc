#include "servers/directory/sweeper.h"

#include <algorithm>
#include <vector>

#include "protocol/gates.h"
#include "servers/common/authors.h"
#include "servers/common/shared_settings.h"
#include "servers/directory/appends.h"
#include "servers/directory/entries.h"
#include "servers/directory/handovers.h"
#include "servers/directory/keys.h"
#include "servers/directory/moved_files.h"
#include "servers/directory/outdated_marks.h"
#include "servers/directory/reading.h"
#include "servers/directory/removals.h"
#include "servers/directory/totals/tallies.h"
#include "servers/directory/versions.h"

namespace wick::directory {
namespace {

constexpr size_t kPageSize = 256;
constexpr size_t kDropsAtOnce = 32;
constexpr Duration kLongerThanAnyCall = 1min;

bool has_remote_file(const NameGroup& names, const stored::Entry& entry) {
  return kind_of(entry) == EntryKind::file && group_of(entry.object()) != names.id();
}

void expire_reservation(Transaction& transaction, uint64_t object, std::string_view key) {
  const auto reservation = get_record<stored::Reservation>(transaction, key);
  if (!reservation || Duration(reservation->expires()) > transaction.time()) return;
  transaction.erase(key);
  if (auto directory = find_directory(transaction, object)) {
    directory->set_reservations(directory->reservations() - 1);
    transaction.put(key::directory(object), directory->SerializeAsString());
  }
}

// Only a sealed directory is removed with entries in it. They become forgotten history.
void dismantle_page(NameGroup& names, Transaction& transaction, uint64_t object, stored::Directory& directory,
                    uint32_t format) {
  std::vector<std::pair<std::string, stored::Entry>> page;
  std::ignore =
      scan_entries(transaction, object, directory, {}, [&](std::string_view name, const auto& entry) {
        page.emplace_back(name, entry);
        return page.size() < kPageSize;
      });
  Entries entries(transaction, format);
  for (const auto& [name, entry] : page) {
    entries.write(object, name, nullptr, &entry, {Ending::forgotten});
    if (entry.has_link() && is_open(Gate::link_mending, transaction.version()))
      names.link_changes().push_back(entry.link());
    auto child = entry.home() ? find_directory(transaction, entry.object()) : std::nullopt;
    if (!child) continue;
    entries.retire(entry.object(), *child, {Ending::forgotten});
    if (format >= kFirstFormatWithRemovals) child->set_removed_as(entry.version());
    transaction.put(key::directory(entry.object()), child->SerializeAsString());
    transaction.invalidate({entry.object()});
  }
  directory.set_entries(directory.entries() - page.size());
  // Raising the generation keeps the half-dismantled directory from being restored.
  directory.set_generation(directory.generation() + 1);
  transaction.put(key::directory(object), directory.SerializeAsString());
}

// False if there is more to do.
bool expire_directory(NameGroup& names, Transaction& transaction, uint64_t object, uint64_t version,
                      uint32_t format) {
  auto directory = find_directory(transaction, object);
  if (!directory || !directory->removed() || directory->version() != version) return true;
  if (!directory->held().empty()) return false;
  if (directory->entries() > 0) {
    dismantle_page(names, transaction, object, *directory, format);
    names.want_sweep();
  }
  if (directory->entries() > 0) return false;
  if (!erase_page_of_marks(transaction, object, *directory)) {
    transaction.put(key::directory(object), directory->SerializeAsString());
    names.want_sweep();
    return false;
  }
  transaction.erase(key::directory(object));
  return true;
}

bool is_spent_report(std::string_view value, Duration time, Duration kept_for = 0s) {
  const auto report = parse_record<proto::Report>(value);
  return is_zero(report.totals()) &&
         time - Duration(report.log_time()) >= std::max<Duration>(kept_for, kLongerThanAnyCall);
}

// A tree's retention can change, so only the directory can say how far back its history is whole.
void note_expiry(Transaction& transaction, uint64_t object, const stored::PastEntry& past) {
  if (past.forgotten() || !is_open(Gate::totals, transaction.version())) return;
  auto directory = find_directory(transaction, object);
  if (!directory ||
      (directory->swept_through() >= past.wall_time() && directory->swept_version() >= past.ended_at()))
    return;
  directory->set_swept_through(std::max(directory->swept_through(), past.wall_time()));
  directory->set_swept_version(std::max(directory->swept_version(), past.ended_at()));
  transaction.put(key::directory(object), directory->SerializeAsString());
}

// Whoever follows the changes must still hear that the name has gone.
void keep_only_removal(Transaction& transaction, std::string_view key, stored::PastEntry past) {
  past.clear_entry();
  past.clear_forgotten();
  transaction.put(key, past.SerializeAsString());
}

// The record, if it is to be acted on at this log time.
using Chooser = std::function<std::optional<stored::PastEntry>(std::string_view value, Duration time)>;

// Hands the chosen records with the prefix to `act`, a page at a time.
Result<void> each_page(NameGroup& names, std::string_view prefix, const Chooser& choose,
                       const std::function<Result<void>(const Records&)>& act) {
  for (std::string from(prefix); !from.empty();) {
    Records chosen;
    WICK_TRY(names.group().read([&](View& view) -> Result<void> {
      size_t seen = 0;
      view.scan(std::exchange(from, {}), prefix_end(prefix),
                [&](std::string_view key, std::string_view value) {
                  if (seen++ == kPageSize) {
                    from = key;
                  } else if (auto record = choose(value, view.time())) {
                    chosen.emplace_back(key, std::move(*record));
                  }
                  return from.empty();
                });
      return {};
    }));
    if (!chosen.empty()) WICK_TRY(act(chosen));
    if (!from.empty()) names.loop().sleep_for(2ms);  // The pause gives callers priority.
  }
  return {};
}

// What must happen in other groups before a version is erased.
Result<void> let_go(NameGroup& names, std::string_view key, const stored::PastEntry& past) {
  const stored::Entry& entry = past.entry();
  if (has_remote_file(names, entry)) {
    return names.catalogue().drop_reference(entry.object(), reference_of(entry),
                                            names.loop().now() + kPeerTimeout);
  }
  if (!past.forgotten() || !entry.home() || (rights_of(entry) & kDestroy) == 0) return {};
  const proto::Inspection found = WICK_TRY(names.inspect(entry.object()));
  if (found.exists()) return {};
  if (found.has_directory()) {
    const auto last = WICK_TRY(last_removal(names, key, entry, found.directory()));
    if (last != LastRemoval::this_one) return {};
  }
  proto::RemovedDirectory request;
  request.set_object(entry.object());
  request.set_version(found.directory().version());
  WICK_TRY(names.ask(group_of(entry.object()), &proto::DirectoryPeersStub::forget_removed, request));
  return {};
}

}  // namespace

Result<void> end_records(NameGroup& names, const Records& records, bool& left_some) {
  // A reference that is still owed cannot be dropped. The entry may have been linked in any group.
  const auto was_linked = [](const auto& record) { return record.second.entry().reference() != 0; };
  const bool collected = std::ranges::none_of(records, was_linked) || names.catalogue().collect_references();
  proto::Handovers handovers;
  for (const auto& [key, past] : records) {
    if (past.entry().handover() != 0) handovers.add_ids(past.entry().handover());
  }
  const bool has_copies = !end_handovers(names, handovers);
  stored::DirectoryCommand command;
  WICK_TRY(parallel_for(names.loop(), records.size(), kDropsAtOnce, [&](size_t index) {
    const auto& [key, past] = records[index];
    const bool must_wait =
        (!collected && was_linked(records[index])) || (has_copies && past.entry().handover() != 0);
    if (!must_wait && let_go(names, key, past)) {
      command.mutable_expire()->add_keys(key);
    } else {
      left_some = true;
    }
    return Result<void>();
  }));
  if (command.has_expire()) WICK_TRY(names.commit(command));
  names.loop().counter("directory_records_expired_total") += command.expire().keys_size();
  return {};
}

namespace {

Duration shortest_retention(NameGroup& names) {
  return std::min(names.context().settings.retention, names.limits().shortest_retention());
}

bool has_expired(const stored::PastEntry& past, Duration retention, Duration time) {
  return !past.kept() && (past.forgotten() || time - Duration(past.log_time()) >= retention);
}

// The trees and the roster are asked for their retentions only once something has outlasted the shortest.
Result<void> sweep_history(NameGroup& names, bool& left_some) {
  Duration read_at{};
  const Chooser old = [&](std::string_view value, Duration time) -> std::optional<stored::PastEntry> {
    read_at = time;
    auto past = parse_record<stored::PastEntry>(value);
    if (has_expired(past, shortest_retention(names), time)) return past;
    return std::nullopt;
  };
  std::optional<Duration> of_cluster;
  const auto retention_of = [&](uint64_t directory) {
    const Result<std::optional<Duration>> own = names.limits().retention_of(directory);
    if (own && !*own && !of_cluster) {
      const Result<ServerSettings> settings = committed_settings(names.context());
      left_some |= !settings;
      of_cluster =
          settings ? std::max(settings->retention, names.context().settings.retention) : Duration::max();
    }
    left_some |= !own;
    return !own ? Duration::max() : *own ? **own : *of_cluster;
  };
  // A removed tree can be restored or forgotten only while the directories above it can.
  std::optional<Result<std::map<uint64_t, Duration>>> ways;
  const auto needed_for = [&](uint64_t directory) {
    if (!ways) ways = names.limits().ways_to_removed_trees();
    left_some |= !*ways;
    return !*ways ? Duration::max() : (*ways)->contains(directory) ? (*ways)->at(directory) : 0s;
  };
  return each_page(names, key::kHistory, old, [&](Records records) {
    std::map<uint64_t, Duration> retentions;
    std::erase_if(records, [&](const auto& record) {
      if (record.second.forgotten()) return false;
      const uint64_t directory = key::directory_in(record.first, names.id());
      if (!retentions.contains(directory)) retentions[directory] = retention_of(directory);
      if (!has_expired(record.second, retentions.at(directory), read_at)) return true;
      const stored::Entry& entry = record.second.entry();
      const uint64_t removed = key::name_in_history(record.first).empty() ? directory
                               : entry.home()                             ? entry.object()
                                                                          : 0;
      return removed != 0 && !has_expired(record.second, needed_for(removed), read_at);
    });
    return end_records(names, records, left_some);
  });
}

// Returns false if one of those that are forgotten could not be erased.
bool sweep_forgotten(NameGroup& names, const std::set<std::string>& keys) {
  bool left_some = false;
  for (auto key = keys.begin(); key != keys.end(); names.loop().yield()) {
    Records page;
    const Result<void> read = names.group().read([&](View& view) -> Result<void> {
      for (size_t seen = 0; seen < kPageSize && key != keys.end(); ++seen, ++key) {
        auto past = get_record<stored::PastEntry>(view, *key);
        if (past && past->forgotten() && !past->kept()) page.emplace_back(*key, *std::move(past));
      }
      return {};
    });
    if (!read || !end_records(names, page, left_some)) return false;
  }
  return !left_some;
}

// Returns false if something that has expired could not be erased.
bool sweep_once(NameGroup& names) {
  const Chooser lapsed = [](std::string_view value, Duration time) -> std::optional<stored::PastEntry> {
    if (Duration(parse_record<stored::Reservation>(value).expires()) > time) return std::nullopt;
    return stored::PastEntry();
  };
  const Chooser old_save = [](std::string_view value, Duration time) {
    return is_old_save(value, time) ? std::optional(stored::PastEntry()) : std::nullopt;
  };
  const Chooser old_revocation = [&](std::string_view value, Duration time) {
    const Duration age = time - Duration(parse_record<proto::Revocation>(value).log_time());
    return age >= known_settings(names.context()).retention ? std::optional(stored::PastEntry())
                                                            : std::nullopt;
  };
  bool left_some = !put_moved_files_back(names);
  names.limits().forget_unused();
  const Chooser spent_report = [&](std::string_view value, Duration time) {
    return is_spent_report(value, time, names.context().settings.retention)
               ? std::optional(stored::PastEntry())
               : std::nullopt;
  };
  const auto end = [&](const Records& records) { return end_records(names, records, left_some); };
  return each_page(names, key::kReservations, lapsed, end) && sweep_history(names, left_some) &&
         each_page(names, key::kLastSaves, old_save, end) &&
         each_page(names, key::kReports, spent_report, end) &&
         each_page(names, kRevocationKeys, old_revocation, end) && !left_some;
}

}  // namespace

void expire(NameGroup& names, Transaction& transaction, std::string_view key, uint32_t format) {
  if (key.starts_with(key::kHandovers) || key.starts_with(kRevocationKeys) ||
      key.starts_with(key::kKeptDirectories))
    return transaction.erase(key);
  const uint64_t object = key::directory_in(key, names.id());
  if (key.starts_with(key::kReservations)) return expire_reservation(transaction, object, key);
  if (key.starts_with(key::kLastSaves)) {
    if (const auto save = transaction.get(key); save && is_old_save(*save, transaction.time()))
      transaction.erase(key);
    return;
  }
  if (key.starts_with(key::kReports)) {
    if (const auto report = transaction.get(key); report && is_spent_report(*report, transaction.time()))
      transaction.erase(key);
    return;
  }
  const auto past = get_record<stored::PastEntry>(transaction, key);
  if (!past) return;
  const stored::Entry& entry = past->entry();
  if (key::name_in_history(key).empty() &&
      !expire_directory(names, transaction, object, entry.version(), format))
    return;
  if (kind_of(entry) == EntryKind::file && !has_remote_file(names, entry)) {
    names.catalogue().drop_reference(transaction, entry.object(), reference_of(entry));
  }
  if (past->has_removed_kind() && past->has_entry()) return keep_only_removal(transaction, key, *past);
  if (key.starts_with(key::kHistory)) note_expiry(transaction, object, *past);
  transaction.erase(key);
}

void forget_versions(NameGroup& names, Transaction& transaction,
                     const stored::DirectoryCommand::Expire& command, uint32_t format) {
  Versions versions(transaction, names.id(), format);
  std::string_view last_name;
  for (const std::string& key : command.keys()) {
    auto past = get_record<stored::PastEntry>(transaction, key);
    if (!past) continue;
    const std::string_view name = key::name_in_history(key);
    const bool is_removal = past->has_entry() && past->removed() && !past->narrowed() && !past->renamed();
    if (has_kinds_of_change(format) && is_removal && !name.empty())
      past->set_removed_kind(past->entry().kind());
    past->set_forgotten(past->has_entry());
    past->clear_former();
    transaction.put(key, past->SerializeAsString());
    names.want_sweep(key);
    if (command.has_by() && std::exchange(last_name, name) != name) {
      names.recent_changes().note(transaction.index(), key::directory_in(key, names.id()));
      Entries(transaction, format)
          .record_forgetting(key::directory_in(key, names.id()), name, versions.after(0), command.by());
    }
  }
}

Result<proto::ForgetRequest> forget_page(NameGroup& names, uint64_t directory,
                                         const proto::ForgetRequest& request, const Call* answers) {
  const std::string prefix = key::history_of(directory, request.name());
  proto::ForgetRequest rest = request;
  rest.set_done(true);
  stored::DirectoryCommand command;
  WICK_TRY(names.group().read([&](View& view) -> Result<void> {
    size_t seen = 0;
    view.scan(prefix + request.from(), prefix_end(prefix), [&](std::string_view key, std::string_view value) {
      if (seen++ == kPageSize) {
        rest.set_from(std::string(key.substr(prefix.size())));
        rest.set_done(false);
        return false;
      }
      const auto past = parse_record<stored::PastEntry>(value);
      if (!past.forgotten() && (past.has_entry() || past.has_former()) &&
          past.log_index() <= request.through())
        command.mutable_forget_versions()->add_keys(std::string(key));
      return true;
    });
    return {};
  }));
  if (!command.has_forget_versions()) return rest;
  command.mutable_forget_versions()->set_reply(rest.SerializeAsString());
  if (auto author = answers != nullptr ? author_of(*answers) : std::nullopt)
    *command.mutable_forget_versions()->mutable_by() = *std::move(author);
  return parse_record<proto::ForgetRequest>(WICK_TRY(names.commit(std::move(command), {.answers = answers})));
}

void sweep(NameGroup& names) {
  // History is in the order of names, not of time, so a whole round reads all of it.
  constexpr int kRestsForEachRound = 10;
  const auto interval_for = [](Duration retention) { return std::clamp<Duration>(retention / 8, 250ms, 1h); };
  const Duration interval = interval_for(names.context().settings.retention);
  const Duration soon = std::min<Duration>(interval, 1min);
  for (Instant due = names.loop().now() + soon;;) {
    const NameGroup::WantedSweep wanted = names.wait_for_sweep(due);
    if (wanted.is_whole) {
      const Instant began = names.loop().now();
      const Duration pause = sweep_once(names) ? interval : soon;
      const Duration rest = kRestsForEachRound * (names.loop().now() - began);
      due = names.loop().now() + std::min(pause, std::max(interval_for(shortest_retention(names)), rest));
    } else if (!sweep_forgotten(names, wanted.keys)) {
      due = std::min(due, names.loop().now() + soon);
    }
  }
}

}  // namespace wick::directory
