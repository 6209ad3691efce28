#include "servers/directory/totals/counter.h"

#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using proto::CountState;

constexpr size_t kKeysInAPage = 512;
// In the order of their keys.
constexpr std::array kCountedTables = {key::kKeptEntries, key::kEntries, key::kHistory};

// It holds the version, or says that the file lives on under another name or with other attributes.
bool accounts_for_version(std::optional<std::string_view> record) {
  if (!record) return false;
  const auto past = parse_record<stored::PastEntry>(*record);
  return (past.has_entry() && !past.forgotten()) || past.has_former();
}

proto::Totals kept(const stored::Entry& entry) {
  proto::Totals worth;
  if (kind_of(entry) != EntryKind::file) return worth;
  worth.set_kept_bytes(entry.size());
  worth.set_kept_files(1);
  return worth;
}

}  // namespace

void Counter::put(std::string_view key, std::string value) {
  before_write(key, value);
  inner_.put(key, std::move(value));
}

void Counter::erase(std::string_view key) {
  before_write(key, std::nullopt);
  inner_.erase(key);
}

bool Counter::is_counted(std::string_view key) {
  if (!state_) state_ = get_record<CountState>(inner_, key::kCountState).value_or(CountState());
  return state_->phase() == CountState::DONE ||
         (state_->phase() == CountState::COUNTING && key < state_->next_key());
}

proto::Totals Counter::worth_of(std::string_view key, std::string_view value) {
  proto::Totals worth;
  if (key.starts_with(key::kEntries)) {
    const auto entry = parse_record<stored::Entry>(value);
    if (entry.home()) worth.set_folders(1);
    if (kind_of(entry) != EntryKind::file) return worth;
    worth.set_bytes(entry.size());
    worth.set_files(1);
    return worth;
  }
  const auto past = parse_record<stored::PastEntry>(value);
  if (key.starts_with(key::kKeptEntries)) {
    const std::string in_history =
        key::history(key::directory_in(key, names_.id()), key::name_in_history(key), past.entry().version());
    return accounts_for_version(inner_.get(in_history)) ? worth : kept(past.entry());
  }
  if (past.forgotten()) return worth;
  if (past.entry().home()) worth.set_folders(1);
  return past.entry().home() ? worth : kept(past.entry());
}

void Counter::before_write(std::string_view key, Value value) {
  if (key.starts_with(key::kDirectories)) return note_directory(key::directory_in(key, names_.id()), value);
  if (std::ranges::count(kCountedTables, key.substr(0, 1)) == 0 || !is_counted(key::kKeptEntries)) return;
  const std::optional<std::string> old = inner_.get(key);
  if (key.starts_with(key::kHistory) && inner_.get(key::kCutState)) {
    if (const bool had = accounts_for_version(old); had != accounts_for_version(value))
      recount_copies(key, had ? 1 : -1);
  }
  if (!is_counted(key)) return;
  proto::Totals change = value ? worth_of(key, *value) : proto::Totals();
  if (old) add_to(change, worth_of(key, *old), -1);
  if (!is_zero(change)) add_to(*tallies_.changing(key::directory_in(key, names_.id())).mutable_own(), change);
}

void Counter::recount_copies(std::string_view history_key, int sign) {
  const uint64_t directory = key::directory_in(history_key, names_.id());
  const std::string copies =
      key::within(key::kKeptEntries, directory, key::name_in_history(history_key)) + '\0';
  proto::Totals worth;
  inner_.scan(copies, prefix_end(copies), [&](std::string_view key, std::string_view value) {
    const stored::Entry entry = parse_record<stored::PastEntry>(value).entry();
    if (entry.version() == key::version_in_history(history_key) && is_counted(key))
      add_to(worth, kept(entry));
    return entry.version() <= key::version_in_history(history_key);
  });
  if (!is_zero(worth)) add_to(*tallies_.changing(directory).mutable_own(), worth, sign);
}

void Counter::note_directory(uint64_t directory, Value value) {
  if (!value && inner_.get(key::limits(directory))) {
    inner_.erase(key::limits(directory));
    names_.totals().limits_changed.raise();
  }
  if (!is_counted(key::kKeptEntries)) return;
  const std::optional<stored::Directory> old = find_directory(inner_, directory);
  if (!old) return;
  const stored::Directory next = value ? parse_record<stored::Directory>(*value) : *old;
  if (value && next.parent() == old->parent() && next.removed() == old->removed()) return;
  proto::TreeTally& tally = tallies_.changing(directory);
  tally.set_parent(next.parent());
  tally.set_is_removed(next.removed());
}

void Counter::erase_page(CountState& state) {
  std::vector<std::string> keys;
  for (const std::string_view table : {key::kReports, key::kTallies, key::kUnsettled}) {
    if (state.next_key() >= prefix_end(table)) continue;
    inner_.scan(std::max<std::string_view>(table, state.next_key()), prefix_end(table),
                [&](std::string_view key, std::string_view /*value*/) {
                  keys.emplace_back(key);
                  return keys.size() < kKeysInAPage;
                });
    if (keys.size() == kKeysInAPage) break;
  }
  for (const std::string& key : keys) inner_.erase(key);
  if (keys.size() == kKeysInAPage) return state.set_next_key(keys.back());
  state.set_phase(CountState::COUNTING);
  state.set_next_key(std::string(kCountedTables.front()) + '\0');
}

void Counter::count_page(uint64_t era) {
  CountState state = get_record<CountState>(inner_, key::kCountState).value_or(CountState());
  if (state.era() != era) state.Clear();
  state.set_era(era);
  if (state.phase() == CountState::ERASING) erase_page(state);
  std::vector<std::pair<std::string, std::string>> page;
  for (const std::string_view table : kCountedTables) {
    if (state.phase() != CountState::COUNTING || page.size() == kKeysInAPage) break;
    if (state.next_key() >= prefix_end(table)) continue;
    inner_.scan(std::max<std::string_view>(table, state.next_key()), prefix_end(table),
                [&](std::string_view key, std::string_view value) {
                  page.emplace_back(key, value);
                  return page.size() < kKeysInAPage;
                });
  }
  for (const auto& [key, value] : page)
    add_to(*tallies_.changing(key::directory_in(key, names_.id())).mutable_own(), worth_of(key, value));
  if (page.size() == kKeysInAPage) {
    state.set_next_key(page.back().first + '\0');
  } else if (state.phase() == CountState::COUNTING) {
    state.set_phase(CountState::DONE);
    state.clear_next_key();
  }
  inner_.put(key::kCountState, state.SerializeAsString());
}

}  // namespace wick::directory
