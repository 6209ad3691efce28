#include "client/names/mirror.h"

namespace wick {
namespace {

// Linux is given nothing of a mirror, so a directory that has gone quiet must come to be leased again.
constexpr Duration kLongestCurrent = 1s;
constexpr size_t kMostHidden = 1024;
// `ls -l` looks each name up several times. Paths that lead through a name do so far more often.
constexpr int kMostUses = 8;

}  // namespace

void Mirror::catch_up(const proto::FetchedDirectory& fetched, std::vector<Entry> changed,
                      std::vector<Entry> page, Instant sent) {
  const proto::FetchedDirectory::Changes& changes = fetched.changes();
  for (Entry& entry : changed) {
    if (const std::string name = entry.name; names_.spans(name)) names_.set(name, std::move(entry));
  }
  for (const std::string& name : changes.removed()) {
    if (names_.spans(name)) names_.set(name, std::nullopt);
  }
  if (const auto& bounds = fetched.page(); fetched.has_page() && names_.spans(bounds.after())) {
    names_.set_page(bounds.after(), bounds.has_through() ? std::optional(bounds.through()) : std::nullopt,
                    std::move(page));
  }
  index_ = changes.index();
  uses_.clear();
  hidden_ = {changes.hidden().begin(), changes.hidden().end()};
  current_until_ = changes.covered() ? sent + kLongestCurrent : Instant::min();
  complete_at_ = changes.recalled_all() ? sent : Instant::min();
}

void Mirror::forget(std::string_view name) {
  if (name != kDirectoryTime) complete_at_ = Instant::min();
  if (name == kDirectoryTime || hidden_.size() >= kMostHidden) {
    current_until_ = Instant::min();
  } else {
    hidden_.emplace(name);
  }
}

const CachedDirectory::Answer* Mirror::find(std::string_view name, Instant now) {
  const CachedDirectory::Answer* answer =
      is_current(now) && !hidden_.contains(name) ? names_.find(name) : nullptr;
  return answer != nullptr && *answer && ++uses_[std::string(name)] > kMostUses ? nullptr : answer;
}

bool Mirror::can_list(std::string_view after, Instant began, Instant now) const {
  return complete_at_ >= began || (is_current(now) && hidden_.upper_bound(after) == hidden_.end());
}

}  // namespace wick
