// Names through the client library.
#include "tools/verify/name_view.h"

#include <charconv>

#include "tools/verify/history.h"

namespace wick::verify {

namespace {

std::string stem_of(const Place& place) { return place.name.substr(0, place.name.size() - 1); }

Place member_of(const Place& place, size_t index) {
  return {place.directory, stem_of(place) + std::to_string(index), place.holds_file};
}

}  // namespace

uint64_t parse_value(std::string_view text) {
  uint64_t value = text.empty() ? kEmptyFile : UINT64_MAX;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

// Sometimes by its path from the root, which crosses groups.
Target ClientView::target(const Place& place) {
  if (client_.session.loop().random_below(4) == 0)
    return {client_.login.root, {place.directory.name, place.name}};
  return {place.directory.capability, {place.name}};
}

Result<Observation> ClientView::sight_of(const std::optional<Entry>& entry) {
  if (!entry) return Observation();
  if (entry->kind != EntryKind::file) return Observation{parse_value(entry->content), entry->version};
  const Result<Bytes> bytes = Files(client_).read(entry->file(), 0, entry->size);
  // The file may have been replaced and reclaimed since, which says nothing about the name.
  if (!bytes && bytes.error().code == Code::not_found) return fail(Code::unavailable, kOvertaken);
  if (!bytes) return fail(Code::unavailable, bytes.error().message);
  return Observation{parse_value(bytes->view()), entry->version};
}

Result<Observation> ClientView::look(const Place& place) {
  if (const size_t member = place.width > 1 ? client_.session.loop().random_below(place.width) : 0)
    return Observation{WICK_TRY(look(member_of(place, member))).value};
  Result<Entry> entry = Names(client_).lookup(target(place));
  if (!entry && entry.error().code == Code::not_found) return Observation();
  return sight_of(WICK_TRY(std::move(entry)));
}

// One page is one moment, so half a batch gives a value that nothing has written.
Result<Observation> ClientView::list_all(const Place& place) {
  std::vector<Entry> page = WICK_TRY(Names(client_).list_page(place.directory.capability, stem_of(place)));
  std::erase_if(page, [&](const Entry& entry) { return !entry.name.starts_with(stem_of(place)); });
  if (page.empty()) return Observation();
  const Observation first = WICK_TRY(sight_of(page.front()));
  bool whole = page.size() == place.width;
  for (const Entry& entry : page) whole &= WICK_TRY(sight_of(entry)).value == first.value;
  return whole ? first : Observation{UINT64_MAX};
}

Result<Observation> ClientView::list(const Place& place) {
  if (place.width > 1) return list_all(place);
  std::optional<Entry> found;
  WICK_TRY(Names(client_).list({place.directory.capability}, [&](const Entry& entry) {
    if (entry.name == place.name) found = entry;
    return Result<void>();
  }));
  return sight_of(found);
}

Result<NameChange::Action> ClientView::action_for(const Place& place, uint64_t value) {
  if (!place.holds_file) return NameChange::Symlink{std::to_string(value)};
  const auto draft = Files(client_).draft();
  WICK_TRY(before_sending(draft->write(0, std::to_string(value))));
  return WICK_TRY(before_sending(draft->upload()));
}

// The name with the condition goes last, so that a refusal has the others to undo.
Result<uint64_t> ClientView::change_all(const Place& place, const NameChange::Action& action,
                                        Condition condition) {
  std::vector<NameChange> batch;
  for (size_t member = 1; member < place.width; ++member)
    batch.push_back({member_of(place, member).name, action});
  batch.push_back({place.name, action, {condition}});
  const std::vector<Entry> left = WICK_TRY(Names(client_).change(place.directory.capability, batch));
  return left.empty() ? 0 : left.back().version;
}

Result<uint64_t> ClientView::put(const Place& place, uint64_t value, Condition condition) {
  const NameChange::Action action = WICK_TRY(action_for(place, value));
  if (place.width > 1) return change_all(place, action, condition);
  Names names(client_);
  return WICK_TRY(place.holds_file ? names.save(target(place), std::get<Upload>(action), {condition})
                                   : names.symlink(target(place), std::to_string(value), {condition}))
      .version;
}

Result<uint64_t> ClientView::create(const Place& place, uint64_t value) {
  Loop& loop = client_.session.loop();
  const auto attempt = [&]() -> Result<uint64_t> {
    if (loop.random_below(4) == 0) return ClientView::put(place, value, 0);
    const auto reservation = WICK_TRY(before_sending(Names(client_).reserve(target(place))));
    loop.sleep_for(1ms * loop.random_below(50));
    const NameChange save{place.name, WICK_TRY(action_for(place, value)), {.reservation = reservation.get()}};
    return WICK_TRY(Names(client_).change(place.directory.capability, {&save, 1})).at(0).version;
  };
  Result<uint64_t> version = attempt();
  if (!version && version.error().code == Code::exists) return fail(Code::unavailable, kOvertaken);
  return version;
}

Result<uint64_t> ClientView::remove(const Place& place, Condition condition) {
  if (place.width > 1) return change_all(place, Removal::any, condition);
  WICK_TRY(Names(client_).unlink(target(place), condition));
  return 0;
}

Result<uint64_t> ClientView::rename(const Place& from, const Place& to, Condition condition) {
  const Target source = target(from);
  return WICK_TRY(Names(client_).rename(source, target(to), {condition})).version;
}

}  // namespace wick::verify
