#include "servers/directory/outdated_marks.h"

#include <algorithm>

#include "protocol/gates.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr int kMostMarks = 1024;
constexpr size_t kPageSize = 256;
constexpr size_t kMostTrailBytes = 256 << 10;  // For all of a name's marks.

bool has_ended(View& view, const stored::Marks::Mark& mark) {
  return !mark.has_fence() || is_fenced(view, mark.fence());
}

// Another run of the same command may still be going on, and may yet fail.
bool is_made_good_by(View& view, const stored::Marks::Mark& mark, const stored::Step& step) {
  return mark.command() != 0 && mark.command() == step.put().command() &&
         (mark.claimant() == step.claimant() || has_ended(view, mark));
}

bool is_same_version(const stored::Entry& one, const stored::Entry& other) {
  const auto time_of = [](const stored::Entry& entry) {
    return entry.has_modified() ? entry.modified() : entry.changed();
  };
  return one.serial() == other.serial() && one.object() == other.object() && time_of(one) == time_of(other);
}

void set_trail(stored::Marks& marks, stored::Marks::Mark& mark, const stored::Step::Put& put) {
  if (!put.has_trail()) return;
  mark.set_trail(put.trail());
  if (marks.ByteSizeLong() <= kMostTrailBytes) return;
  auto unknown = parse_record<proto::Trail>(put.trail());
  unknown.clear_stamps();
  unknown.set_has_more(true);
  mark.set_trail(unknown.SerializeAsString());
}

}  // namespace

proto::LookupReply dropped_attempts(View& view, const stored::Marks& marks, uint64_t command,
                                    uint64_t claimant) {
  proto::LookupReply reply;
  for (const stored::Marks::Mark& mark : marks.marks()) {
    if (mark.command() != command || mark.claimant() == claimant || !has_ended(view, mark)) continue;
    reply.set_dropped_earlier(true);
    if (mark.has_trail()) *reply.add_trails() = parse_record<proto::Trail>(mark.trail());
  }
  return reply;
}

stored::Marks marks_on(View& view, uint64_t object, const stored::Directory& directory,
                       std::string_view name) {
  if (directory.marked_names() == 0) return {};
  return get_record<stored::Marks>(view, key::marks(object, name)).value_or(stored::Marks());
}

void add_mark(Transaction& transaction, const stored::Step& step, stored::Directory& directory,
              bool was_outdated) {
  stored::Marks marks = marks_on(transaction, step.object(), directory, step.name());
  const auto known = std::ranges::find_if(*marks.mutable_marks(), [&](const stored::Marks::Mark& mark) {
    return mark.command() == step.put().command() &&
           (mark.claimant() == step.claimant() ||
            (mark.has_fence() && mark.fence().epoch() == step.put().fence().epoch()));
  });
  if (known != marks.mutable_marks()->end()) {
    if (!step.put().has_trail()) return;
    set_trail(marks, *known, step.put());
    return transaction.put(key::marks(step.object(), step.name()), marks.SerializeAsString());
  }
  if (marks.marks().empty()) directory.set_marked_names(directory.marked_names() + 1);
  if (marks.marks_size() > kMostMarks) return;
  // A mark that has come with the entry names no command, so no command clears it. Nor does one that does not
  // fit.
  if (marks.marks().empty() && was_outdated) marks.add_marks();
  if (stored::Marks::Mark& mark = *marks.add_marks(); marks.marks_size() <= kMostMarks) {
    mark.set_command(step.put().command());
    mark.set_claimant(step.claimant());
    if (step.put().has_fence()) *mark.mutable_fence() = step.put().fence();
    set_trail(marks, mark, step.put());
  }
  transaction.put(key::marks(step.object(), step.name()), marks.SerializeAsString());
}

bool brings_outdated_file_back(View& view, const stored::Step& step, const stored::Directory& directory,
                               const std::optional<stored::Entry>& present) {
  const stored::Entry& arriving = step.put().entry();
  if (arriving.version() == 0) return false;
  if (present) return present->outdated() && is_same_version(*present, arriving);
  const stored::Marks marks = marks_on(view, step.object(), directory, step.name());
  return marks.has_left() && is_same_version(marks.left(), arriving);
}

bool keep_marks_for_links(Transaction& transaction, const stored::Step& step, stored::Directory& directory,
                          const stored::Entry& entry) {
  if (!entry.outdated() || entry.links() <= 1) return false;
  stored::Marks marks = marks_on(transaction, step.object(), directory, step.name());
  if (marks.marks().empty()) {
    marks.add_marks();
    directory.set_marked_names(directory.marked_names() + 1);
  }
  *marks.mutable_left() = entry;
  marks.mutable_left()->clear_content();
  transaction.put(key::marks(step.object(), step.name()), marks.SerializeAsString());
  return true;
}

bool clear_marks(Transaction& transaction, const stored::Step& step, stored::Directory& directory,
                 bool was_outdated) {
  const stored::Step::Put& put = step.put();
  if (put.amends() || (put.set_attributes() && !put.has_modified())) return was_outdated;
  // A name that is moved away may be moved back, or be started again by an append.
  if (step.remove().moves() || put.entry().outdated()) return true;
  const stored::Marks before = marks_on(transaction, step.object(), directory, step.name());
  if (before.marks().empty()) return put.builds_on() && was_outdated;
  stored::Marks left;
  for (const stored::Marks::Mark& mark : before.marks()) {
    const bool is_obsolete = mark.has_trail() && is_open(Gate::outputs_as_moves, transaction.version());
    if (put.builds_on() && !is_obsolete && !is_made_good_by(transaction, mark, step))
      *left.add_marks() = mark;
  }
  const std::string key = key::marks(step.object(), step.name());
  if (left.marks().empty()) {
    transaction.erase(key);
    directory.set_marked_names(directory.marked_names() - 1);
  } else if (left.marks_size() < before.marks_size()) {
    transaction.put(key, left.SerializeAsString());
  }
  return !left.marks().empty();
}

bool erase_page_of_marks(Transaction& transaction, uint64_t object, stored::Directory& directory) {
  if (directory.marked_names() == 0) return true;
  const std::string prefix = key::marks(object, {});
  std::vector<std::string> keys;
  transaction.scan(prefix, prefix_end(prefix), [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return keys.size() < kPageSize;
  });
  for (const std::string& key : keys) transaction.erase(key);
  directory.set_marked_names(directory.marked_names() - keys.size());
  return keys.size() < kPageSize;
}

}  // namespace wick::directory
