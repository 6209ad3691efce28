#include "servers/process/sandbox/linux_sandboxes.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>

#include "platform/linux/disk_file.h"
#include "platform/linux/offloaded.h"
#include "servers/process/sandbox/gateway.h"
#include "servers/process/sandbox/linux_sandbox.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

// A file in the launcher's folder of segments. A process that has it mapped keeps it after it is destroyed.
class SegmentFile final : public SegmentMemory {
 public:
  SegmentFile(Loop& loop, int folder, std::string name)
      : loop_(loop), folder_(folder), name_(std::move(name)) {}
  ~SegmentFile() override { unlinkat(folder_, name_.c_str(), 0); }

  Result<void> create(uint64_t size) {
    const Descriptor file = WICK_TRY(must_open(folder_, name_, O_RDWR | O_CREAT | O_EXCL));
    size_ = size;
    WICK_TRY(must(fchmod(file.get(), 0666), "share a segment"));
    return must(ftruncate(file.get(), size), "size a segment");
  }

  Result<Bytes> read(uint64_t offset, size_t size) override {
    const auto file = WICK_TRY(open());
    Bytes bytes = WICK_TRY(file->read(offset, size));
    if (bytes.size() == size) return bytes;
    // A process has truncated the file, so the missing bytes read as zeros.
    return Bytes(std::string(bytes.view()).append(size - bytes.size(), '\0'));
  }

  Result<void> write(uint64_t offset, std::string_view data) override {
    const auto file = WICK_TRY(open());
    return file->write(offset, std::array{Bytes(nullptr, data)}, false);
  }

  void trim() override {
    const Result<Descriptor> file = must_open(folder_, name_, O_RDWR | O_NONBLOCK);
    if (file)
      std::ignore = offloaded(loop_, [&] { return must(ftruncate(file->get(), size_), "size a segment"); });
  }

 private:
  Result<std::unique_ptr<DiskFile>> open() {
    Descriptor file = WICK_TRY(must_open(folder_, name_, O_RDWR | O_NONBLOCK));
    return make_disk_file(loop_, std::move(file), "a segment", std::make_shared<DiskQueue>(loop_));
  }

  Loop& loop_;
  int folder_;
  std::string name_;
  uint64_t size_ = 0;
};

class LinuxSandboxes final : public Sandboxes {
 public:
  LinuxSandboxes(LinuxLoop& loop, Launcher& launcher, MountFactory mounts,
                 std::vector<std::string> licence_servers)
      : launcher_(launcher),
        line_(loop, launcher),
        context_{loop,
                 std::move(mounts),
                 CoreTable(loop),
                 line_,
                 SpareSandboxes(loop, line_),
                 launcher.cgroups(),
                 launcher.gpus(),
                 std::move(licence_servers)} {}

  Result<std::unique_ptr<Sandbox>> make_sandbox(bool network) override {
    return make_linux_sandbox(context_, network);
  }

  Result<std::unique_ptr<SegmentMemory>> make_segment(uint64_t id, uint64_t size) override {
    auto segment =
        std::make_unique<SegmentFile>(context_.loop, launcher_.segment_folder(), std::to_string(id));
    WICK_TRY(segment->create(size));
    return segment;
  }

  Result<std::unique_ptr<Gateway>> make_gateway(uint64_t id, const Client& client,
                                                std::vector<Port> callable) override {
    return make_linux_gateway(context_.loop, launcher_.segment_folder(), std::to_string(id), client,
                              std::move(callable));
  }

  uint32_t cores() const override { return context_.cores.size(); }
  uint32_t gpus() const override { return context_.gpus.size(); }
  bool has_cgroup() const override { return context_.cgroups != nullptr; }
  uint64_t memory() const override {
    const uint64_t installed = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
    return context_.cgroups == nullptr ? installed
                                       : std::min(installed, context_.cgroups->memory().value_or(installed));
  }

 private:
  Launcher& launcher_;
  LauncherLine line_;
  SandboxContext context_;
};

}  // namespace

std::unique_ptr<Sandboxes> make_linux_sandboxes(LinuxLoop& loop, Launcher& launcher, MountFactory mounts,
                                                std::vector<std::string> licence_servers) {
  std::signal(SIGPIPE, SIG_IGN);  // A job may close its input at any time.
  return std::make_unique<LinuxSandboxes>(loop, launcher, std::move(mounts), std::move(licence_servers));
}

}  // namespace wick::process
