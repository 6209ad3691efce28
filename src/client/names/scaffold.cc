#include "client/names/scaffold.h"

#include <fmt/format.h>

#include "client/names/tree_progress.h"
#include "protocol/outage.h"

namespace wick {
namespace {

constexpr int kRemovals = 3;
constexpr std::string_view kPrefix = ".sealing-";
constexpr size_t kDigits = 16;
// Copies that 0.3.0 has left have only random digits.
constexpr std::string_view kPrefixWithSign = ".sealing-5ea1ed";

std::string scaffold_name(uint64_t number) {
  return fmt::format("{}{:0{}x}", kPrefix, number, kDigits)
      .replace(0, kPrefixWithSign.size(), kPrefixWithSign);
}

Target sign_of_life_for(const Target& copy) { return {copy.start, {copy.names.back() + ".live"}}; }

}  // namespace

bool is_scaffold_name(std::string_view name) {
  return name.size() == kPrefix.size() + kDigits && name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string_view::npos;
}

Scaffold::Scaffold(const Client& client, const Capability& parent, std::string final_name)
    : names_(client),
      place_{parent, {scaffold_name(client.session.loop().random_below(UINT64_MAX))}},
      final_name_(std::move(final_name)) {}

// A copy is renamed before it is emptied, so that a builder who was only paused cannot name what is left of
// it.
Result<void> Scaffold::remove_copies_of_the_dead() {
  for (const Entry& entry : WICK_TRY(names_.list_page(place_.start, kPrefixWithSign))) {
    if (!is_scaffold(entry) || !entry.name.starts_with(kPrefixWithSign)) continue;
    const Target copy = Target{place_.start}.child(entry.name);
    const auto is_dead = names_.reserve(sign_of_life_for(copy));
    if (!is_dead) continue;
    WICK_TRY((*is_dead)->release());
    const Target doomed{place_.start, {scaffold_name(entry.serial ^ entry.version)}};
    WICK_TRY(names_.rename(copy, doomed, {.if_version = 0}));
    WICK_TRY(names_.remove_tree(doomed));
  }
  return {};
}

Result<void> Scaffold::clear_ground() {
  const Result<void> swept = remove_copies_of_the_dead();
  return swept || is_outage(swept.error()) ? swept : Result<void>();
}

Result<Entry> Scaffold::make(std::optional<uint32_t> mode) {
  sign_of_life_ = WICK_TRY(names_.reserve(sign_of_life_for(place_)));
  const NameChange change{
      place_.names.back(), NameChange::MakeDirectory{.future_name = final_name_}, {.mode = mode}};
  stage_ = Stage::may_exist;
  Result<std::vector<Entry>> made = names_.change(place_.start, {&change, 1});
  if (!made && made.error().code != Code::outcome_unknown) stage_ = Stage::absent;
  if (!made) return fail(std::move(made).error());
  if (made->empty()) return fail(Code::corrupt, "the reply is malformed");
  stage_ = Stage::exists;
  return std::move(made->front());
}

Result<Entry> Scaffold::finish() {
  stage_ = Stage::may_be_named;
  Result<Entry> named = names_.rename(place_, {place_.start, {final_name_}}, {.if_version = 0});
  if (named) {
    stage_ = Stage::absent;
    std::ignore = sign_of_life_->release();
  }
  if (!named && named.error().code != Code::outcome_unknown) stage_ = Stage::exists;
  return named;
}

Result<void> Scaffold::remove() {
  Result<void> removed = names_.remove_tree(place_);
  // Changes that were on their way when the builder stopped may have got in the way.
  for (int tries = 1; tries < kRemovals && !removed &&
                      (removed.error().code == Code::incomplete || spoils_one_name(removed.error()));
       ++tries)
    removed = names_.remove_tree(place_);
  return removed;
}

Error Scaffold::abandon(Error error) {
  if (stage_ == Stage::absent || was_swept()) return error;
  const Result<void> removed = remove();
  if (removed) std::ignore = sign_of_life_->release();
  if (!removed && stage_ == Stage::exists && removed.error().code == Code::not_found) stage_ = Stage::swept;
  if (was_swept() && error.code == Code::not_found)
    return {Code::version_conflict,
            "the unfinished copy was removed meanwhile, perhaps by another seal; do it again"};
  if (removed || was_swept() || stage_ == Stage::may_be_named) return error;
  return {error.code == Code::outcome_unknown ? error.code : Code::incomplete,
          fmt::format("{}; remove the unfinished copy {}", error.message, quoted_name(place_.names.back()))};
}

}  // namespace wick
