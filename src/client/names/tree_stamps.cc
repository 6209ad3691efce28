#include "client/names/tree_stamps.h"

#include "client/names/name_calls.h"
#include "protocol/frozen.h"
#include "wick/names.h"
#include "wick/threads.h"

namespace wick {

Result<int64_t> TreeStamps::stamp(const Capability& directory, std::string path) {
  const proto::DirectoryInfo info = WICK_TRY(name_calls::describe(client_, directory));
  if (!info.sealed() && (!is_frozen(directory.object) || is_shelf(directory.object)))
    stamps_.push_back({directory, std::move(path), info.version(), info.entries(), info.modified()});
  return info.modified();
}

Result<bool> TreeStamps::has_changed(const Stamp& stamp) const {
  proto::DirectoryInfo info = WICK_TRY(name_calls::describe(client_, stamp.directory));
  bool has_newer_name = false;
  // The version also rises when an unfinished file goes into the history, which changes no name.
  if (info.version() != stamp.version && info.modified() == stamp.modified) {
    WICK_TRY(Names(client_).list({stamp.directory}, [&](const Entry& entry) -> Result<void> {
      has_newer_name |= entry.version > stamp.version;
      return {};
    }));
    info = WICK_TRY(name_calls::describe(client_, stamp.directory));
  }
  return has_newer_name || info.modified() != stamp.modified || info.entries() != stamp.entries;
}

Result<void> TreeStamps::check(TreeProgress& progress) const {
  constexpr size_t kCheckedAtOnce = 32;
  return parallel_for(
      client_.session.loop(), stamps_.size(), kCheckedAtOnce, [&](size_t index) -> Result<void> {
        const Stamp& stamp = stamps_[index];
        const Result<bool> changed = has_changed(stamp);
        if (!changed) return progress.pass_over(stamp.path, changed.error());
        if (!*changed) return {};
        return progress.pass_over(stamp.path,
                                  Error{Code::version_conflict, "it changed while the tree was being read"});
      });
}

}  // namespace wick
