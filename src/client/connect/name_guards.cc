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

}  // namespace

Result<void> check_removable(std::string_view text, Names& names, const Target& target) {
  if (!must_be_directory(text) && text != "." && text != "..") return {};
  const std::string_view path = text.substr(0, text.find_last_not_of('/') + 1);
  const std::string_view last = path.substr(path.rfind('/') + 1);
  if (last == "." || last == "..") return fail(Code::invalid, "give the directory's own name, not . or ..");
  return target.names.empty() ? Result<void>() : check_fits(text, names, target);
}

Result<Entry> guarded_rename(Names& names, const Target& from, const Target& to, const NameOptions& options) {
  if (const Result<void> spared = spare_linked_directory(names, to, options);
      !spared && !is_link_to_directory(WICK_TRY(names.lookup(from))))
    return fail(spared.error());
  return names.rename(from, to, options);
}

Result<Entry> guarded_link(Names& names, const Target& target, const Capability& capability,
                           const NameOptions& options) {
  if (kind_of(capability.object) != ObjectKind::directory)
    WICK_TRY(spare_linked_directory(names, target, options));
  return names.link(target, capability, options);
}

}  // namespace wick
