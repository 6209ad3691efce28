#include "servers/directory/snapshots/endings.h"

#include "servers/common/shared_settings.h"
#include "servers/directory/entries.h"
#include "servers/directory/history.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/snapshots/stored_entries.h"
#include "servers/directory/versions.h"
#include "servers/directory/viewer.h"

namespace wick::directory {
namespace {

constexpr int kKeysInAPage = 1024;

// An event's entry may have gone where the caller has no rights, so it shows no capability.
void show_event(const stored::PastEntry& past, proto::Endings::Ending& ending) {
  const stored::Entry& former = past.former();
  proto::NameEntry& shown = *ending.mutable_entry();
  shown.set_kind(static_cast<uint32_t>(EntryKind::symlink));
  shown.set_mode(former.mode());
  shown.set_changed(former.changed());
  shown.set_modified(former.has_modified() ? former.modified() : former.changed());
  shown.set_serial(former.serial());
  shown.set_grown_since(former.grown_since());
  shown.set_links(former.links());
  shown.set_link_set(former.link().set());
  shown.set_interim(former.interim());
  ending.set_object(former.object());
  ending.set_is_event(true);
  ending.set_is_forgotten(!past.has_former());
  ending.set_left_directory(past.event() == stored::PastEntry::MOVED && past.moved_to().empty());
  ending.set_moved_to(past.moved_to());
}

Result<proto::Endings> list_arrivals(View& view, uint64_t object, const stored::Directory& directory,
                                     const proto::EndingsRequest& request, proto::Endings page) {
  int keys = 0;
  WICK_TRY(
      scan_entries(view, object, directory, request.after(), [&](std::string_view name, const auto& entry) {
        if (entry.has_moved_by() && entry.changed() > request.since()) {
          stored::PastEntry past;
          *past.mutable_former() = entry;
          proto::Endings::Ending& ending = *page.add_endings();
          show_event(past, ending);
          ending.mutable_entry()->set_name(std::string(name));
          ending.set_is_moved_in(true);
        }
        if (++keys == kKeysInAPage) page.set_after(std::string(name));
        return keys < kKeysInAPage;
      }));
  return page;
}

}  // namespace

Result<proto::Endings> list_endings(NameGroup& names, const Call& call,
                                    const proto::EndingsRequest& request) {
  const Capability& capability = call.capability;
  const Viewer viewer(names, call);
  const std::string prefix = key::history_of(capability.object, {});
  const int64_t now = names.loop().wall_time();
  const Duration of_cluster = std::min(known_settings(names.context()).retention, Duration(now));
  Duration retention = of_cluster;
  if (request.since() < now - retention.count())
    retention = WICK_TRY(names.limits().retention_of(capability.object)).value_or(retention);
  retention = std::min(retention, Duration(now));
  return names.read([&](View& view) -> Result<proto::Endings> {
    const stored::Directory directory = WICK_TRY(open_even_if_removed(view, names, capability));
    if (!directory.held().empty()) return held_up();
    view.observe({capability.object});
    proto::Endings page;
    const stored::DirectoryCounters counters = counters_as_of(view, now);
    // 0.5.0 did not note how far it had swept, so only the retention that it had counts for its changes.
    const int64_t swept_unnoted = counters.swept_unnoted() != 0
                                      ? counters.swept_unnoted()
                                      : now - names.context().least_retention->count();
    const int64_t swept_before_upgrade = std::min(counters.kinds_since(), swept_unnoted);
    page.set_whole_since(std::max(
        {now - retention.count(), counters.events_since(), directory.swept_through(), swept_before_upgrade}));
    page.set_kinds_since(counters.kinds_since());
    if (request.of_present())
      return list_arrivals(view, capability.object, directory, request, std::move(page));
    int keys = 0;
    bool has_grants = true;
    const auto add = [&](std::string_view key, std::string_view value) {
      const auto past = parse_record<stored::PastEntry>(value);
      const std::string_view name = key::name_in_history(key);
      const bool never_stood = past.has_entry() && past.ended_at() == past.entry().version();
      // `forget` leaves an event of its own.
      if (past.wall_time() > request.since() && !name.empty() && !never_stood && !past.forgotten() &&
          !past.has_removed_kind()) {
        proto::Endings::Ending& ending = *page.add_endings();
        ending.set_ended(past.wall_time());
        ending.mutable_entry()->set_name(std::string(name));
        ending.set_is_moved_in((past.has_entry() ? past.entry() : past.former()).has_moved_by());
        if (past.has_entry()) {
          has_grants &= viewer.show(capability, directory, name, past.entry(), *ending.mutable_entry());
          withhold_if_taken_away(call, past, *ending.mutable_entry());
          ending.set_is_narrowed(past.narrowed());
        } else {
          show_event(past, ending);
        }
      }
      if (++keys == kKeysInAPage) page.set_after(std::string(key.substr(prefix.size())));
      return keys < kKeysInAPage;
    };
    view.scan(prefix + request.after() + (request.after().empty() ? "" : std::string(1, '\0')),
              prefix_end(prefix), add);
    if (!has_grants) return held_up();
    return page;
  });
}

Result<proto::RemovedSeal> list_removed_seal(NameGroup& names, const Call& call,
                                             const proto::RemovedSealRequest& request) {
  constexpr int kNamesInAPage = 256;
  const Capability parent = WICK_TRY(Capability::from_wire(request.removal().directory()));
  const stored::Entry home = WICK_TRY(read_stored(names, request.removal())).entry();
  const Viewer viewer(names, call);
  return names.read([&](View& view) -> Result<proto::RemovedSeal> {
    const stored::Directory directory = WICK_TRY(open_even_if_removed(view, names, call.capability));
    if (!directory.removed() || !directory.sealed() || !home.home() || home.object() != call.object() ||
        directory.parent() != parent.object)
      return fail(Code::not_found, "the directory has been removed under another name, or restored");
    proto::RemovedSeal page;
    page.set_modified(directory.modified());
    bool has_grants = true;
    WICK_TRY(scan_entries(
        view, call.object(), directory, request.after(), [&](std::string_view name, const auto& entry) {
          has_grants &= viewer.show(call.capability, directory, name, entry, *page.add_entries());
          return page.entries_size() < kNamesInAPage;
        }));
    if (!has_grants) return held_up();
    return page;
  });
}

}  // namespace wick::directory
