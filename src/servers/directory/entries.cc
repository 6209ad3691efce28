#include "servers/directory/entries.h"

#include "servers/directory/keys.h"
#include "servers/directory/outdated_marks.h"
#include "servers/directory/reading.h"
#include "servers/directory/removals.h"

namespace wick::directory {
namespace {

using stored::PastEntry;

PastEntry::Event event_of(Ending ending) {
  switch (ending) {
    case Ending::moved:
      return PastEntry::MOVED;
    case Ending::amended:
      return PastEntry::AMENDED;
    case Ending::revoked:
      return PastEntry::REVOKED;
    default:
      return PastEntry::NONE;
  }
}

}  // namespace

void Entries::write(uint64_t directory, std::string_view name, const stored::Entry* entry,
                    const stored::Entry* ended, const End& end) {
  if (ended != nullptr) record(directory, name, *ended, end);
  if (entry == nullptr) return transaction_.erase(key::entry(directory, name));
  transaction_.put(key::entry(directory, name), entry->SerializeAsString());
}

PastEntry Entries::past_ending_at(uint64_t version) const {
  PastEntry past;
  past.set_log_time(transaction_.time().count());
  past.set_wall_time(transaction_.wall_time());
  if (format_ >= kFirstFormatWithRemovals) past.set_log_index(transaction_.index());
  if (has_authors(format_)) past.set_ended_at(version);
  return past;
}

void Entries::record(uint64_t directory, std::string_view name, const stored::Entry& entry, const End& end) {
  const PastEntry::Event event = event_of(end.how);
  if (event != PastEntry::NONE && !has_authors(format_)) return;
  PastEntry past = past_ending_at(end.version);
  if (event != PastEntry::NONE) {
    past.set_event(event);
    *past.mutable_former() = entry;
  } else {
    *past.mutable_entry() = entry;
    // Whoever goes back to a version that has been replaced has chosen it.
    if (end.how != Ending::removed || format_ < kFirstFormatWithMarks) past.mutable_entry()->clear_outdated();
    past.set_removed(end.how != Ending::replaced && end.how != Ending::unfinished);
    past.set_unfinished(end.how == Ending::unfinished);
    past.set_narrowed(end.how == Ending::narrowed);
    past.set_forgotten(end.how == Ending::forgotten);
  }
  // A step has these only if it was logged in format 5.
  if (end.step != nullptr) {
    if (end.step->has_by()) *past.mutable_ended_by() = end.step->by();
    past.set_held_at(end.step->remove().held_at());
    past.set_held_time(end.step->remove().held_time());
    past.set_tidied(end.step->remove().tidies());
    past.set_moved_to(end.step->remove().moved_to());
    past.set_renamed(has_kinds_of_change(format_) && end.step->remove().renamed());
    past.set_outgrown(has_kinds_of_change(format_) && end.how == Ending::forgotten && end.step->has_put());
    past.set_ended_with_d(has_kinds_of_change(format_) && is_link_to_directory(entry) &&
                          !end.step->obeys_guards());
  }
  transaction_.put(key::history(directory, name, entry.version()), past.SerializeAsString());
}

void Entries::retire(uint64_t object, stored::Directory& directory, const End& end) {
  directory.set_removed(true);
  directory.set_version(directory.version() + 1);
  stored::Entry marker;
  marker.set_version(directory.version());
  record(object, {}, marker, end);
}

void Entries::record_forgetting(uint64_t directory, std::string_view name, uint64_t version,
                                const proto::Author& by) {
  PastEntry past = past_ending_at(version);
  past.set_event(PastEntry::FORGOTTEN);
  *past.mutable_ended_by() = by;
  transaction_.put(key::history(directory, name, version), past.SerializeAsString());
}

void fit_to_format_5(stored::Step& step) {
  if (!step.put().has_entry()) return;
  // It may come from a group that has been raised a moment earlier.
  stored::Entry& entry = *step.mutable_put()->mutable_entry();
  entry.clear_moved_by();
  entry.clear_amended();
  entry.clear_grown_since();
}

void fit_to_format_5(stored::DirectoryCommand& command) {
  command.set_format(5);
  if (command.has_perform()) {
    for (stored::Step& step : *command.mutable_perform()->mutable_steps()) fit_to_format_5(step);
  }
  if (command.has_prepare()) fit_to_format_5(*command.mutable_prepare()->mutable_part()->mutable_step());
}

}  // namespace wick::directory
