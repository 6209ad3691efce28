#include "mount/mount.h"

#include <unistd.h>

#include "client/leases/leases.h"
#include "mount/fuse/dispatcher.h"
#include "mount/outputs/settlement.h"

namespace wick {
namespace {

class FuseMount final : public Mount {
 public:
  explicit FuseMount(LinuxLoop& loop) : ended_(loop) {}

  Result<void> start(LinuxLoop& loop, const Client& client, const MountOptions& options) {
    connection_ = WICK_TRY(mount::Connection::take_over(loop, options.fuse_descriptor,
                                                        mount::Dispatcher::operations(), &dispatcher_));
    dispatcher_.emplace(loop, client, options, *connection_);
    name_watch_ = client.session.name_cache().watch(dispatcher_->tree.kernel_cache);
    // packaging/wick-sleep makes this file before the machine is paused.
    client.session.leases().distrust_clock_while([] { return access("/run/wick-suspending", F_OK) == 0; });
    caches_ = options.caches;
    latest_request_ = options.latest_request;
    requests_ = &loop.counter("mount_requests_total");
    connection_->listen([this](const fuse_in_header& header) { on_request(header); }, [this] { end(); });
    return {};
  }

  std::string prepare_for(mount::CommandLine command) override {
    mount::Tree& tree = dispatcher_->tree;
    if (tree.behind.enabled() && caches_ != nullptr)
      tree.behind.habits().begin(command, caches_->profiles,
                                 std::bind_front(&mount::DeclaredOutputs::may_cover, &tree.outputs));
    tree.inputs.start(std::move(command));
    return tree.index.file_for_job();
  }

  void declare(std::span<const std::string> outputs, const MountedFolders& mounts, bool isolated) override {
    mount::Tree& tree = dispatcher_->tree;
    tree.outputs.declare(outputs, mounts);
    tree.outputs.keep_from(tree.index);
    tree.output_times.begin();
    if (isolated) tree.sink.isolate();
  }

  bool lets_output_pass() override {
    mount::Drafts& drafts = dispatcher_->tree.drafts;
    drafts.wait_for_closes();
    return drafts.failures().lets_output_pass();
  }

  SettledFiles settle(bool command_succeeded, const Verdict& verdict) override {
    return mount::Settlement(dispatcher_->tree).run(command_succeeded, verdict);
  }

  // The releases that Linux has queued are judged first, since those files were closed in time.
  void stop() override {
    connection_->drain();
    dispatcher_->threads.spawn([this] { dispatcher_->tree.drafts.stop(); });
  }
  void disconnect() override { connection_->end(); }
  bool was_written() const override { return written_; }
  std::chrono::steady_clock::time_point last_output_change() const override {
    return dispatcher_->tree.outputs.last_change();
  }
  bool has_opened_output(pid_t thread, uint64_t held) const override {
    return dispatcher_->tree.outputs.has_opened(thread, held);
  }
  bool in_use() override { return std::exchange(asked_, false) || dispatcher_->tree.inodes.any_open(); }
  void wait_until_unmounted() override {
    ended_.wait_for([&] { return unmounted_; });
  }

 private:
  void on_request(const fuse_in_header& header) {
    ++*requests_;
    if (latest_request_ != nullptr && header.unique > *latest_request_) *latest_request_ = header.unique;
    asked_ = true;
    if (dispatcher_->threads.size() == 0) dispatcher_->tree.index.clear_marks(dispatcher_->tree.inodes);
    written_ |= header.opcode == FUSE_CREATE || header.opcode == FUSE_WRITE;
  }

  void end() {
    unmounted_ = true;
    dispatcher_->tree.drafts.connection_ended();
    dispatcher_->tree.kernel_turns.connection_ended();
    dispatcher_->tree.kernel_cache.fills().stop();
    ended_.notify_all();
  }

  std::unique_ptr<mount::Connection> connection_;
  std::optional<mount::Dispatcher> dispatcher_;
  std::shared_ptr<void> name_watch_;
  mount::JobCaches* caches_ = nullptr;
  int64_t* requests_ = nullptr;
  std::atomic<uint64_t>* latest_request_ = nullptr;
  bool asked_ = false;
  bool written_ = false;
  bool unmounted_ = false;
  Signal ended_;
};

}  // namespace

Result<std::unique_ptr<Mount>> Mount::serve(LinuxLoop& loop, const Client& client,
                                            const MountOptions& options) {
  auto mount = std::make_unique<FuseMount>(loop);
  WICK_TRY(mount->start(loop, client, options));
  return mount;
}

}  // namespace wick
