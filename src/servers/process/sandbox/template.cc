#include "servers/process/sandbox/template.h"

#include <fcntl.h>

#include <climits>

#include "servers/process/sandbox/secrets.h"

namespace wick::process {

Result<Template> Template::build(const LauncherOptions& options, const GpuFiles& gpu_files) {
  Template made{.own = {geteuid(), getegid()}, .gpu_files = gpu_files};
  made.fuse_device = WICK_TRY(must_open(AT_FDCWD, "/dev/fuse", O_PATH));
  made.filter = WICK_TRY(SyscallFilter::for_every_job());
  made.pinning_filter = WICK_TRY(SyscallFilter::for_pinned_job());
  made.metering_filter = WICK_TRY(SyscallFilter::for_metered_job());
  made.locking_filter = WICK_TRY(SyscallFilter::for_raw_locks());
  WICK_TRY(made.refresh(options));
  WICK_TRY(
      must(sethostname(options.host_name.data(), std::min<size_t>(options.host_name.size(), HOST_NAME_MAX)),
           "set the host name"));
  return made;
}

Result<void> Template::refresh(const LauncherOptions& options) {
  if (view && view->is_current()) return {};
  view.reset();
  MachineView taken = WICK_TRY(MachineView::take(options.shown));
  taken.end_with(std::filesystem::path(options.hidden) / "nodes");
  for (const auto& list : Secrets::disk_lists(options.hidden)) taken.end_with(list);
  root = WICK_TRY(JobRoot::build(options, taken, gpu_files, edition == 0 ? nullptr : &root));
  view = std::move(taken);
  ++edition;
  return {};
}

}  // namespace wick::process
