#include "servers/directory/snapshots/keeper.h"

#include <xxhash.h>

#include "protocol/frozen.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/snapshots/as_of.h"

namespace wick::directory {

void Keeper::put(std::string_view key, std::string value) {
  before_write(key, &value);
  if (key.starts_with(key::kParts) && newest().id() != 0)
    keep_if_moving(parse_record<stored::PreparedPart>(value).step());
  inner_.put(key, std::move(value));
}

void Keeper::erase(std::string_view key) {
  before_write(key, nullptr);
  inner_.erase(key);
}

const stored::CutPoint& Keeper::newest() {
  if (!state_) state_ = cut_state(inner_);
  return state_->newest();
}

void Keeper::before_write(std::string_view key, std::string* value) {
  const bool is_entry = key.starts_with(key::kEntries);
  const bool is_directory = key.starts_with(key::kDirectories);
  // A decision changes names, even if they are all in other groups.
  const bool may_decide = key.starts_with(key::kTransactions) && value != nullptr;
  if (!(is_entry || is_directory || may_decide) || newest().id() == 0) return;
  if (state_->is_still()) {
    state_->set_is_still(false);
    inner_.put(key::kCutState, state_->SerializeAsString());
  }
  if (is_entry) keep_entry(key);
  if (is_directory) keep_directory(key, value);
}

void Keeper::keep_if_moving(const stored::Step& held) {
  if (held.remove().moves() && newest().id() != 0) keep_entry(key::entry(held.object(), held.name()));
}

void Keeper::keep_moved_file(const stored::MovedFile& moved, uint64_t first_cut) {
  const uint64_t object = moved.directory();
  const auto past =
      get_record<stored::PastEntry>(inner_, key::history(object, moved.name(), moved.version()));
  const std::optional<stored::Directory> directory = find_directory(inner_, object);
  if (!past || !past->has_entry() || past->entry().home() || !directory || directory->removed() ||
      inner_.get(key::entry(object, moved.name())) ||
      !file_copy(object, moved.name(), past->entry(), first_cut))
    return;
  // Writing the directory files its copy, whose count ends a listing.
  put(key::directory(object), directory->SerializeAsString());
  const std::string copy = key::kept_directory(object, newest().id());
  auto kept = get_record<stored::Directory>(inner_, copy).value();
  kept.set_entries(kept.entries() + 1);
  inner_.put(copy, kept.SerializeAsString());
}

void Keeper::keep_entry(std::string_view key) {
  auto entry = get_record<stored::Entry>(inner_, key);
  if (entry && entry->version() <= newest().tick())
    file_copy(key::directory_in(key, names_.id()), key.substr(key::kPrefixSize), *std::move(entry));
}

bool Keeper::file_copy(uint64_t directory, std::string_view name, stored::Entry entry, uint64_t first_cut) {
  const std::string copy = key::kept_entry(directory, name, newest().id());
  if (inner_.get(copy)) return false;
  // The history has just been told how the link ended, but may forget that before the cut goes.
  if (is_link_to_directory(entry) && !entry.sealed()) {
    const auto past = get_record<stored::PastEntry>(inner_, key::history(directory, name, entry.version()));
    if (past && past->ended_with_d() && past->has_entry() && past->has_ended_by())
      entry.set_taken_by(past->ended_by().account());
  }
  entry.clear_handover();
  entry.clear_reference();
  if (kind_of(entry) == EntryKind::file) {
    entry.set_reference(XXH3_64bits_withSeed(copy.data(), copy.size(), newest().salt() + names_.id()) | 1);
    Catalogue& catalogue = names_.catalogue();
    const uint64_t file = entry.object();
    if (group_of(file) != names_.id()) {
      // The entry's own reference is still there, so this debt cannot be too late.
      WICK_CHECK(
          catalogue.owe_reference(inner_, names_.id(), file, reference_of(entry), index()).has_value());
    } else if (const auto generation = catalogue.generation(inner_, file)) {
      WICK_CHECK(catalogue.add_reference(inner_, names_.keys().make(file, *generation), reference_of(entry))
                     .has_value());
    }
  }
  stored::PastEntry kept;
  *kept.mutable_entry() = std::move(entry);
  kept.set_first_cut(first_cut);
  inner_.put(copy, kept.SerializeAsString());
  names_.cuts().to_release.raise();
  return true;
}

void Keeper::keep_directory(std::string_view key, std::string* value) {
  const uint64_t object = key::directory_in(key, names_.id());
  const std::optional<stored::Directory> old = find_directory(inner_, object);
  if (old && old->after_cut() < newest().id()) {
    inner_.put(key::kept_directory(object, newest().id()), old->SerializeAsString());
    names_.cuts().to_release.raise();
  }
  if (value == nullptr) return;
  auto directory = parse_record<stored::Directory>(*value);
  // A shelf's capability ends with its directory's.
  if (old && old->generation() != directory.generation()) inner_.invalidate({shelf_number(object)});
  const uint64_t after_cut = std::max(old ? old->after_cut() : 0, newest().id());
  if (directory.after_cut() == after_cut) return;
  directory.set_after_cut(after_cut);
  *value = directory.SerializeAsString();
}

}  // namespace wick::directory
