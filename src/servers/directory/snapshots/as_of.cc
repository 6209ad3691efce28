#include "servers/directory/snapshots/as_of.h"

#include "protocol/frozen.h"
#include "servers/directory/keys.h"

namespace wick::directory {
namespace {

constexpr size_t kKeysInAStretch = 256;
constexpr size_t kStretchesInATurn = 20;
constexpr int kFormShift = 62;  // The form is in the top bits of the salt with which a directory is read.

using Stretch = std::map<std::string, std::optional<stored::Entry>>;

template <typename Record>
std::optional<Record> first_record(View& view, const std::string& from, const std::string& prefix) {
  std::optional<Record> found;
  view.scan(from, prefix_end(prefix), [&](std::string_view /*key*/, std::string_view value) {
    found = parse_record<Record>(value);
    return false;
  });
  return found;
}

// Nothing if it is younger than the cut.
std::optional<stored::Entry> freeze(std::optional<stored::Entry> entry, const stored::CutPoint& cut) {
  if (!entry || entry->version() > cut.tick()) return std::nullopt;
  if (entry->home()) {
    entry->set_object(frozen_number(entry->object(), slot_of_cut(cut.id())));
    entry->set_generation(entry->generation() + cut.salt());
  }
  const bool leads_to_live = kind_of(*entry) != EntryKind::file && !entry->home() && !entry->sealed();
  if (leads_to_live && form_of(cut) != FrozenForm::unsealed_with_links) restrict_entry(*entry, 0);
  if (form_of(cut) == FrozenForm::sealed) entry->clear_outdated();
  return entry;
}

std::optional<stored::Entry> freeze_copy(const stored::PastEntry& copy, const stored::CutPoint& cut) {
  return cut.id() >= copy.first_cut() ? freeze(copy.entry(), cut) : std::nullopt;
}

std::optional<stored::Entry> kept_entry(View& view, uint64_t live, std::string_view name,
                                        const stored::CutPoint& cut) {
  const auto kept = first_record<stored::PastEntry>(view, key::kept_entry(live, name, cut.id()),
                                                    key::within(key::kKeptEntries, live, name) + '\0');
  return kept ? freeze_copy(*kept, cut) : std::nullopt;
}

// The names after `after`, as far as a few keys of each table go. `through` is left empty at the end.
Stretch read_stretch(View& view, uint64_t live, const stored::CutPoint& cut, const std::string& after,
                     std::string& through) {
  Stretch present;
  through.clear();
  view.scan(key::entry(live, after) + '\0', prefix_end(key::entry(live, {})),
            [&](std::string_view key, std::string_view value) {
              const std::string_view name = key.substr(key::kPrefixSize);
              present.emplace_hint(present.end(), name, freeze(parse_record<stored::Entry>(value), cut));
              if (present.size() == kKeysInAStretch) through = name;
              return through.empty();
            });
  const auto past = [&](std::string_view name) { return key::within(key::kKeptEntries, live, name) + '\1'; };
  const std::string end = through.empty() ? prefix_end(key::within(key::kKeptEntries, live)) : past(through);
  Stretch kept;
  size_t seen = 0;
  view.scan(past(after), end, [&](std::string_view key, std::string_view value) {
    const std::string name(key::name_in_history(key));
    if (key::version_in_history(key) >= cut.id() && !kept.contains(name))
      kept.emplace(name, freeze_copy(parse_record<stored::PastEntry>(value), cut));
    if (++seen == kKeysInAStretch) through = name;
    return seen < kKeysInAStretch;
  });
  if (seen == kKeysInAStretch) {
    // The last name's copies may not all have been seen.
    kept[through] = kept_entry(view, live, through, cut);
    present.erase(present.upper_bound(through), present.end());
  }
  for (auto& [name, entry] : kept) {
    if (entry) present[name] = std::move(entry);
  }
  return present;
}

Result<stored::Directory> load_shelf(View& view, uint64_t live) {
  const uint64_t generation = WICK_TRY(load_directory(view, live)).generation();
  auto shelf = get_record<stored::Directory>(view, key::shelved(live, {})).value_or(stored::Directory());
  shelf.set_generation(generation);
  return shelf;
}

bool scan_shelf(View& view, uint64_t live, std::string_view after, const EntryVisitor& visit) {
  bool goes_on = true;
  view.scan(key::shelved(live, after) + '\0', prefix_end(key::shelved(live, {})),
            [&](std::string_view key, std::string_view value) {
              return goes_on = visit(key.substr(key::kPrefixSize), parse_record<stored::Entry>(value));
            });
  return goes_on;
}

}  // namespace

FrozenForm form_of(const stored::CutPoint& cut) { return static_cast<FrozenForm>(cut.salt() >> kFormShift); }

stored::CutState cut_state(View& view) {
  return get_record<stored::CutState>(view, key::kCutState).value_or(stored::CutState());
}

stored::CutIds cut_ids(View& view) {
  return get_record<stored::CutIds>(view, key::kCutIds).value_or(stored::CutIds());
}

std::optional<stored::Cut> cut_in_slot(View& view, uint16_t slot) {
  return get_record<stored::Cut>(view, key::cut(slot));
}

std::optional<stored::Cut> find_cut(View& view, const stored::CutPoint& point) {
  auto cut = cut_in_slot(view, slot_of_cut(point.id()));
  return cut && cut->point().id() == point.id() && cut->point().salt() == point.salt() ? cut : std::nullopt;
}

Result<stored::Directory> load_frozen(View& view, uint64_t object, FrozenForm form) {
  const uint64_t live = live_number(object);
  if (is_shelf(object)) return load_shelf(view, live);
  const std::optional<stored::Cut> cut = cut_in_slot(view, slot_of(object));
  // A cache takes `not_found` for an absent name.
  if (!cut || !cut->whole())
    return fail(Code::bad_capability,
                "the snapshot has been removed, or a recovery has lost this part of it");
  const uint64_t id = cut->point().id();
  std::optional<stored::Directory> then = find_directory(view, live);
  if (!then || then->after_cut() >= id) {
    then = first_record<stored::Directory>(view, key::kept_directory(live, id),
                                           key::within(key::kKeptDirectories, live));
  }
  if (!then || then->after_cut() >= id || then->removed())
    return fail(Code::not_found, "the directory did not exist when the snapshot was taken");
  stored::Directory frozen;
  *frozen.mutable_as_of() = cut->point();
  frozen.mutable_as_of()->set_salt(cut->point().salt() >> 2 | uint64_t{std::to_underlying(form)}
                                                                  << kFormShift);
  frozen.set_generation(then->generation() + frozen.as_of().salt());
  frozen.set_version(then->version());
  frozen.set_entries(then->entries());
  frozen.set_modified(then->modified());
  frozen.set_sealed(form == FrozenForm::sealed || then->sealed());
  return frozen;
}

Result<stored::Directory> load_frozen(View& view, uint64_t object, std::optional<uint64_t> generation) {
  stored::Directory sealed = WICK_TRY(load_frozen(view, object));
  for (const FrozenForm form : {FrozenForm::unsealed, FrozenForm::unsealed_with_links}) {
    if (sealed.has_as_of() &&
        generation == sealed.generation() + (uint64_t{std::to_underlying(form)} << kFormShift))
      return load_frozen(view, object, form);
  }
  return sealed;
}

std::optional<stored::Entry> frozen_entry(View& view, uint64_t object, const stored::Directory& directory,
                                          std::string_view name) {
  const uint64_t live = live_number(object);
  if (is_shelf(object)) return get_record<stored::Entry>(view, key::shelved(live, name));
  auto present = freeze(get_record<stored::Entry>(view, key::entry(live, name)), directory.as_of());
  if (present && form_of(directory.as_of()) == FrozenForm::sealed) return present;
  // An outdated mark makes no new version, so only a copy can tell that it came later.
  auto kept = kept_entry(view, live, name, directory.as_of());
  return kept ? kept : present;
}

Result<bool> scan_frozen(View& view, uint64_t object, const stored::Directory& directory,
                         std::string_view after, const EntryVisitor& visit, Gaps* gaps) {
  const uint64_t live = live_number(object);
  if (is_shelf(object)) return scan_shelf(view, live, after, visit);
  const stored::CutPoint& cut = directory.as_of();
  std::string from = gaps != nullptr ? gaps->skip(object, cut.salt(), after) : std::string(after);
  uint64_t visited = 0;
  for (size_t stretches = 0; stretches < kStretchesInATurn || gaps == nullptr; ++stretches) {
    std::string through;
    for (const auto& [name, entry] : read_stretch(view, live, cut, from, through)) {
      if (!entry) continue;
      const bool goes_on = visit(name, *entry);
      if (++visited == directory.entries() && after.empty()) return true;
      if (!goes_on) return false;
    }
    if (through.empty()) return true;
    from = std::move(through);
  }
  if (visited > 0) return false;
  gaps->note(object, cut.salt(), after, std::move(from));
  return held_up();
}

proto::Lineage read_lineage(View& view, uint64_t directory) {
  proto::Lineage lineage;
  *lineage.mutable_cuts() = cut_ids(view);
  const auto add = [&](const stored::Directory& record, uint64_t through) {
    if (record.removed()) return;
    const auto last = lineage.mutable_spans()->rbegin();
    if (!lineage.spans().empty() && last->through() == record.after_cut() &&
        last->parent() == record.parent())
      return last->set_through(through);
    proto::Lineage::Span& span = *lineage.add_spans();
    span.set_after(record.after_cut());
    span.set_through(through);
    span.set_parent(record.parent());
  };
  const std::string prefix = key::within(key::kKeptDirectories, directory);
  view.scan(prefix, prefix_end(prefix), [&](std::string_view key, std::string_view value) {
    add(parse_record<stored::Directory>(value), key::version_in_history(key));
    return true;
  });
  if (const auto present = find_directory(view, directory)) add(*present, UINT64_MAX);
  return lineage;
}

}  // namespace wick::directory
