#include "servers/directory/change_service.h"

#include "protocol/gates.h"
#include "servers/common/authors.h"
#include "servers/common/pass_check.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/removals.h"
#include "servers/directory/versions.h"
#include "servers/directory/viewer.h"

namespace wick::directory {
namespace {

using Change = proto::ChangesPage::Change;
using stored::PastEntry;

constexpr int kKeysInAPage = 1024;

// Nothing if the entry that took its place tells of the change.
std::optional<Change::Action> ending_of(const PastEntry& past) {
  if (past.event() == PastEntry::AMENDED) return Change::AMENDED;
  if (past.event() == PastEntry::REVOKED) return Change::REVOKED;
  if (past.event() == PastEntry::FORGOTTEN) return Change::FORGOTTEN;
  if (past.event() == PastEntry::MOVED || past.narrowed() || past.renamed()) return Change::MOVED_OUT;
  return past.removed() && !past.outgrown() ? std::optional(Change::REMOVED) : std::nullopt;
}

// The entries come first. One can only go from there to the history, so no change is missed between two
// pages.
class PageReader {
 public:
  PageReader(NameGroup& names, const Call& call, const proto::ChangesRequest& request, View& view)
      : names_(names), call_(call), request_(request), view_(view) {}

  Result<proto::ChangesPage> read() {
    directory_ = WICK_TRY(open_even_if_removed(view_, names_, call_.capability));
    if (!directory_.held().empty()) return held_up();
    const stored::DirectoryCounters counters = counters_as_of(view_, names_.loop().wall_time());
    kinds_since_ = counters.kinds_since();
    page_.set_whole_since(std::max(kinds_since_, directory_.swept_through()));
    page_.set_whole_after(directory_.swept_version());
    page_.set_through(request_.next().empty() ? counters.last_version() : request_.through());
    scan(key::kEntries, [&](std::string_view key, std::string_view value) {
      add_entry(key.substr(key::kPrefixSize), parse_record<stored::Entry>(value));
    });
    scan(key::kHistory, [&](std::string_view key, std::string_view value) {
      if (!key::name_in_history(key).empty())
        add_past(key::name_in_history(key), key::version_in_history(key), parse_record<PastEntry>(value));
    });
    if (!has_grants_) return held_up();
    return std::move(page_);
  }

 private:
  template <typename Visit>
  void scan(std::string_view table, Visit visit) {
    const std::string prefix = key::within(table, call_.object());
    const std::string begin = std::max(prefix, request_.next() + '\0');
    if (keys_ == kKeysInAPage || begin >= prefix_end(prefix)) return;
    view_.scan(begin, prefix_end(prefix), [&](std::string_view key, std::string_view value) {
      visit(key, value);
      if (++keys_ == kKeysInAPage) page_.set_next(std::string(key));
      return keys_ < kKeysInAPage;
    });
  }

  bool is_wanted(uint64_t version) const { return version > request_.after() && version <= page_.through(); }

  Change* add(Change::Action action, std::string_view name, const stored::Entry& entry, uint64_t version,
              int64_t time, const proto::Author& by) {
    if (!is_wanted(version) || time < request_.since()) return nullptr;
    Change* change = page_.add_changes();
    change->set_action(action);
    change->set_name(std::string(name));
    change->set_kind(entry.kind());
    change->set_version(version);
    change->set_entry_version(entry.version());
    change->set_time(time);
    *change->mutable_by() = by;
    change->set_serial(entry.serial());
    return change;
  }

  void add_beginning(std::string_view name, const stored::Entry& entry) {
    if (entry.amended()) return;
    const bool has_moved = entry.has_moved_by();
    Change* change = add(has_moved ? Change::MOVED_IN : Change::MADE, name, entry, entry.version(),
                         entry.changed(), has_moved ? entry.moved_by() : entry.by());
    // Before format 6, it may have been somebody else's move or new mode.
    if (change != nullptr && entry.changed() < kinds_since_) change->clear_by();
  }

  proto::ChangesPage::Home& add_home(std::string_view name, const stored::Entry& entry, bool may_be_entered) {
    proto::ChangesPage::Home& home = *page_.add_homes();
    home.set_name(std::string(name));
    home.set_directory(entry.object());
    proto::NameEntry shown;
    if (may_be_entered) has_grants_ &= viewer_.show(call_.capability, directory_, name, entry, shown);
    home.set_capability(shown.capability());
    return home;
  }

  void add_entry(std::string_view name, const stored::Entry& entry) {
    add_beginning(name, entry);
    if (entry.home() && is_wanted(entry.version())) add_home(name, entry, true);
  }

  void add_past(std::string_view name, uint64_t version, const PastEntry& past) {
    const stored::Entry& entry = past.has_entry() ? past.entry() : past.former();
    const std::optional<Change::Action> ending = ending_of(past);
    const bool never_stood = !ending && past.ended_at() == version && !past.outgrown();
    if (never_stood || past.unfinished()) return;
    if (entry.version() != 0 && (!past.forgotten() || past.outgrown())) add_beginning(name, entry);
    if (ending) {
      if (Change* change = add(*ending, name, entry, past.ended_at(), past.wall_time(), past.ended_by())) {
        change->set_entry_version(version);
        change->set_held_at(past.held_at());
        if (past.held_time() != 0) change->set_time(past.held_time());
        if (past.has_removed_kind()) change->set_kind(past.removed_kind());
      }
    }
    if (entry.home() && is_wanted(past.ended_at()) && past.wall_time() >= request_.since())
      add_home(name, entry, past.has_entry() && !past.narrowed() && !past.forgotten()).set_has_ended(true);
  }

  NameGroup& names_;
  const Call& call_;
  const proto::ChangesRequest& request_;
  View& view_;
  Viewer viewer_{names_, call_};
  stored::Directory directory_;
  proto::ChangesPage page_;
  int64_t kinds_since_ = 0;
  int keys_ = 0;
  bool has_grants_ = true;
};

}  // namespace

Result<void> ChangeService::verify(Call& call) {
  if (!is_open(Gate::kinds_of_change, names_.group().version()))
    return fail(Code::unavailable, "this needs release 0.6.0 on every server: finish the upgrade");
  if (call.operation == kListRecentCall)
    return check_pass(names_.context(), call.capability, ObjectKind::file_pass, 0);
  call.generation = WICK_TRY(names_.read([&](View& view) {
                      return open_even_if_removed(view, names_, call.capability);
                    })).generation();
  return is_frozen(call.object()) ? fail(Code::invalid, "a snapshot never changes") : Result<void>();
}

Result<proto::ChangesPage> ChangeService::read(Call& call, const proto::ChangesRequest& request) {
  auto page =
      WICK_TRY(names_.read([&](View& view) { return PageReader(names_, call, request, view).read(); }));
  std::set<uint64_t> removed;
  for (const proto::ChangesPage::Home& home : page.homes()) {
    if (home.has_ended() && !home.capability().empty()) removed.insert(home.directory());
  }
  const std::set<uint64_t> left = WICK_TRY(those_that_have_left(names_, call.object(), std::move(removed)));
  for (proto::ChangesPage::Home& home : *page.mutable_homes()) {
    if (home.has_ended() && left.contains(home.directory())) home.clear_capability();
  }
  std::vector<proto::Author*> authors;
  for (Change& change : *page.mutable_changes()) authors.push_back(change.mutable_by());
  // A filter by user would pass over a change whose author had only a number.
  if (!name_users(names_.context(), authors)) return fail(Code::busy);
  return page;
}

Result<proto::RecentDirectories> ChangeService::list_recent(Call& /*call*/, const proto::RecentPlace& place) {
  return names_.group().query([&](View& view) -> Result<proto::RecentDirectories> {
    proto::RecentDirectories reply;
    reply.mutable_place()->set_era(names_.context().replicas.era());
    reply.mutable_place()->set_index(view.index());
    reply.set_time(names_.loop().wall_time());
    const auto directories =
        names_.recent_changes().between(place.has_index() ? place.index() : view.index(), view.index());
    reply.set_has_gap(!directories || place.era() != reply.place().era());
    if (directories) reply.mutable_directories()->Add(directories->begin(), directories->end());
    return reply;
  });
}

}  // namespace wick::directory
