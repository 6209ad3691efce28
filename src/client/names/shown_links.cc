#include "client/names/shown_links.h"

#include "protocol/outage.h"

namespace wick {
namespace {

// Whatever else is wrong with the path, its user will say.
Result<std::optional<Entry>> entry_at(const Client& client, const Capability& root, const std::string& text) {
  const Result<Target> target = Target::parse(root, text);
  if (!target) return std::nullopt;
  Result<Entry> entry = Names(client).lookup(*target);
  if (!entry && is_outage(entry.error())) return fail(entry.error());
  return entry ? std::optional(*std::move(entry)) : std::nullopt;
}

}  // namespace

Result<std::string> without_hidden_names(const Client& client, const Capability& root,
                                         std::string_view text) {
  std::string plain;
  for (size_t depth = 0; may_have_hidden_names(text) && depth <= kMaxPathDepth;) {
    std::string_view name = text.substr(0, text.find('/'));
    text.remove_prefix(name.size());
    if (const std::string_view link = link_name_in(name); !link.empty()) {
      ++depth;
      const auto found = WICK_TRY(entry_at(client, root, plain + std::string(link)));
      if (found && is_writable_link(*found) && !WICK_TRY(entry_at(client, root, plain + std::string(name))))
        name = link;
    }
    plain += name;
    if (!text.starts_with('/')) break;
    plain += '/';
    text.remove_prefix(1);
  }
  return plain.append(text);
}

}  // namespace wick
