#include "servers/directory/snapshots/stored_entries.h"

#include "protocol/frozen.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/snapshots/cutter.h"

namespace wick::directory {
namespace {

// A link's copy says only how its first change came about, and that may have been a rename. 0.5.0 did not say
// even that.
void note_later_removal(View& view, uint64_t directory, stored::Entry& link) {
  constexpr int kMostKeys = 4096;
  const std::string prefix = key::history_of(directory, {});
  int keys = 0;
  uint64_t latest = 0;
  view.scan(prefix, prefix_end(prefix), [&](std::string_view /*key*/, std::string_view value) {
    const auto past = parse_record<stored::PastEntry>(value);
    const stored::Entry& ended = past.entry();
    const bool had_d = past.ended_with_d() || past.ended_by().account() == kFounderAccount;
    if (ended.serial() == link.serial() && ended.object() == link.object() && past.has_ended_by() && had_d &&
        ended.version() >= std::max(latest, link.version())) {
      latest = ended.version();
      link.set_taken_by(past.ended_by().account());
    }
    return ++keys < kMostKeys;
  });
}

Result<stored::PastEntry> read_here(View& view, NameGroup& names, const Capability& from,
                                    const proto::StoredEntry& wanted) {
  const stored::Directory directory =
      WICK_TRY(is_frozen(from.object) ? open_directory(view, names, from, true)
                                      : open_even_if_removed(view, names, from));
  stored::PastEntry past;
  const auto present = WICK_TRY(get_entry(view, from.object, directory, wanted.name()));
  if (present && present->version() == wanted.version()) {
    *past.mutable_entry() = *present;
  } else if (!is_frozen(from.object)) {
    const std::string key = key::history(from.object, wanted.name(), wanted.version());
    past = get_record<stored::PastEntry>(view, key).value_or(past);
  }
  if (!past.has_entry() || past.forgotten())
    return fail(Code::not_found, "that version of " + quoted_name(wanted.name()) + " is no longer kept");
  stored::Entry& entry = *past.mutable_entry();
  if (directory.sealed()) restrict_entry(entry, kRead);
  if (directory.has_as_of() && is_link_to_directory(entry) && !entry.sealed() && !entry.has_taken_by())
    note_later_removal(view, live_number(from.object), entry);
  if (entry.home() && directory.has_as_of()) {
    entry.set_object(live_number(entry.object()));
    entry.set_generation(entry.generation() - directory.as_of().salt());
  }
  return past;
}

}  // namespace

Result<stored::PastEntry> read_stored(NameGroup& names, const proto::StoredEntry& wanted) {
  WICK_TRY(check_name(wanted.name()));
  const Capability from = WICK_TRY(Capability::from_wire(wanted.directory()));
  const GroupId group = group_of(from.object);
  if (group < kFirstNameGroup || group >= kMostGroups || names.keys().group_key(group).port != from.port ||
      is_shelf(from.object))
    return fail(Code::bad_capability, "the capability is not for a directory of this cluster");
  // A live directory's entry is taken only by one who could have moved it.
  WICK_TRY(require_rights(from, is_frozen(from.object) ? kRead : kRead | kWrite));
  if (group != names.id()) return ask_about_cuts(names, group, &proto::CuttingStub::read_stored, wanted);
  return names.read([&](View& view) { return read_here(view, names, from, wanted); });
}

}  // namespace wick::directory
