#include "client/names/tree_stamps.h"

#include "client/names/name_calls.h"
#include "wick/threads.h"

namespace wick {

Result<int64_t> TreeStamps::stamp(const Capability& directory, std::string path) {
  const proto::DirectoryInfo info = WICK_TRY(name_calls::describe(client_, directory));
  if (!info.sealed()) stamps_.push_back({directory, std::move(path), info.version(), info.modified()});
  return info.modified();
}

Result<void> TreeStamps::check(TreeProgress& progress) const {
  constexpr size_t kCheckedAtOnce = 32;
  return parallel_for(
      client_.session.loop(), stamps_.size(), kCheckedAtOnce, [&](size_t index) -> Result<void> {
        const Stamp& stamp = stamps_[index];
        const Result<proto::DirectoryInfo> info = name_calls::describe(client_, stamp.directory);
        if (!info) return progress.pass_over(stamp.path, info.error());
        if (info->version() == stamp.version && info->modified() == stamp.modified) return {};
        return progress.pass_over(stamp.path,
                                  Error{Code::version_conflict, "it changed while the tree was being read"});
      });
}

}  // namespace wick
