#include "servers/directory/space_service.h"

#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr int kKeysInAPage = 512;

}  // namespace

Result<void> SpaceService::verify(Call& call) {
  call.generation = WICK_TRY(names_.read([&](View& view) {
                      return open_even_if_removed(view, names_, call.capability);
                    })).generation();
  return {};
}

Result<proto::KeptPage> SpaceService::list_kept(Call& call, const proto::KeptRequest& request) {
  const std::string prefix =
      request.entries() ? key::entry(call.object(), {}) : key::history_of(call.object(), request.name());
  return names_.read([&](View& view) -> Result<proto::KeptPage> {
    const stored::Directory directory = WICK_TRY(open_even_if_removed(view, names_, call.capability));
    proto::KeptPage page;
    if (request.if_removed() && !directory.removed() && !directory.sealed()) return page;
    // The latest changes may still be with the holder of a claim.
    view.observe({call.object(), request.name()});
    int keys = 0;
    const auto add = [&](std::string_view key, std::string_view value) {
      stored::PastEntry past;
      if (request.entries()) {
        *past.mutable_entry() = parse_record<stored::Entry>(value);
      } else {
        past = parse_record<stored::PastEntry>(value);
      }
      const stored::Entry& entry = past.entry();
      const bool is_file = entry.object() != 0 && kind_of(entry) == EntryKind::file;
      if (!past.forgotten() && (is_file || (entry.home() && !past.narrowed()))) {
        proto::KeptPage::Kept& kept = *page.add_kept();
        kept.set_name(std::string(request.entries() ? key.substr(prefix.size()) : key::name_in_history(key)));
        if (is_file) {
          kept.set_file(entry.object());
          kept.set_size(entry.size());
        } else {
          kept.set_directory(capability_of(names_.keys(), entry, kRead, call.capability.grant).wire());
        }
      }
      if (++keys == kKeysInAPage) page.set_after(std::string(key.substr(prefix.size())));
      return keys < kKeysInAPage;
    };
    view.scan(request.after().empty() ? prefix : prefix + request.after() + '\0', prefix_end(prefix), add);
    return page;
  });
}

}  // namespace wick::directory
