#include "client/connect/name_guards.h"

#include "client/connect/target_text.h"
#include "protocol/cluster.h"
#include "protocol/outage.h"

namespace wick {
namespace {

Result<void> spare_linked_directory(Names& names, const Target& target, const NameOptions& options) {
  if (options.if_version == 0) return {};
  const Result<Entry> old = names.lookup(target);
  if (!old || !is_link_to_directory(*old)) return {};
  const Result<std::vector<Entry>> page = names.list_page(old->capability, {});
  if (!page && is_outage(page.error())) return fail(page.error());
  if (!page || page->empty()) return {};
  return fail(
      Code::not_empty,
      quoted_name(old->name) +
          " is a link to a directory that has names; give the whole new name, or remove the link first");
}

Result<uint64_t> parent_of(Names& names, Target target) {
  target.names.pop_back();
  return target.names.empty() ? target.start.object : WICK_TRY(names.lookup(target)).capability.object;
}

// Whatever else is wrong with the names, the rename itself will say.
Result<void> spare_other_hard_link(Names& names, const Target& from, const Target& to) {
  const Result<Entry> moved = names.lookup(from);
  if (!moved && is_outage(moved.error())) return fail(moved.error());
  if (!moved || moved->links < kSeveralNames) return {};
  const Result<Entry> old = names.lookup(to);
  if (!old && is_outage(old.error())) return fail(old.error());
  if (!old || old->serial != moved->serial) return {};
  if (old->name == moved->name && WICK_TRY(parent_of(names, from)) == WICK_TRY(parent_of(names, to)))
    return {};
  return fail(Code::exists,
              quoted_name(old->name) + " is a hard link to the same file; to drop a name, remove it");
}

}  // namespace

Result<void> check_removable(std::string_view text) {
  const std::string_view path = text.substr(0, text.find_last_not_of('/') + 1);
  const std::string_view last = path.substr(path.rfind('/') + 1);
  if (last == "." || last == "..") return fail(Code::invalid, "give the directory's own name, not . or ..");
  return {};
}

Result<Entry> guarded_rename(Names& names, const Target& from, const Target& to, const NameOptions& options) {
  if (const Result<void> spared = spare_linked_directory(names, to, options);
      !spared && !is_link_to_directory(WICK_TRY(names.lookup(from))))
    return fail(spared.error());
  WICK_TRY(spare_other_hard_link(names, from, to));
  return names.rename(from, to, options);
}

Result<Entry> guarded_link(Names& names, const Target& target, const Capability& capability,
                           const NameOptions& options) {
  if (kind_of(capability.object) != ObjectKind::directory)
    WICK_TRY(spare_linked_directory(names, target, options));
  return names.link(target, capability, options);
}

}  // namespace wick
