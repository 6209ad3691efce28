#include "client/names/scaffold.h"

#include <fmt/format.h>

#include "client/names/tree_progress.h"

namespace wick {
namespace {

constexpr int kRemovals = 3;
constexpr std::string_view kPrefix = ".sealing-";
constexpr size_t kDigits = 16;

}  // namespace

bool is_scaffold_name(std::string_view name) {
  return name.size() == kPrefix.size() + kDigits && name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string_view::npos;
}

Scaffold::Scaffold(const Client& client, const Capability& parent, std::string final_name)
    : names_(client),
      place_{parent,
             {fmt::format("{}{:0{}x}", kPrefix, client.session.loop().random_below(UINT64_MAX), kDigits)}},
      final_name_(std::move(final_name)) {}

Result<Entry> Scaffold::make(std::optional<uint32_t> mode) {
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
  if (named) stage_ = Stage::absent;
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
  if (stage_ == Stage::absent) return error;
  const Result<void> removed = remove();
  const bool gone = removed || (stage_ == Stage::exists && removed.error().code == Code::not_found);
  if (gone || stage_ == Stage::may_be_named) return error;
  return {Code::incomplete,
          fmt::format("{}; remove the unfinished copy {}", error.message, quoted_name(place_.names.back()))};
}

}  // namespace wick
