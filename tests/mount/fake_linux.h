// Plays Linux's part for a mount's core, in the simulator: descriptors, cached pages and sizes, and the
// requests that each system call sends. docs/internals/linux.md lists the behaviour that it copies.
//
// It has one folder. Pages and writes are tiny, and every step takes a random time, so that races which are
// rare on a real machine are common. A process has one thread, with the same id.
#pragma once

#include <deque>
#include <map>

#include "mount/files/handles.h"
#include "mount/prefetch/index_feeder.h"

namespace wick::test {

// The ways in which it can be made to break what the core relies on, to show that the tests notice.
enum class Flaw : uint8_t { none, keeps_pages, takes_no_lock, hides_readers };

class FakeLinux final : mount::Pages, mount::ProcessFacts, mount::RequestQueue {
 public:
  static constexpr size_t kPageSize = 32;
  // The most of a write call that one request carries, from this offset on.
  static size_t part_size(uint64_t offset) { return std::min<size_t>(24, kPageSize - offset % kPageSize); }

  FakeLinux(const Client& user, Flaw flaw);
  ~FakeLinux() override;

  // Runs a program, which dies with the machine. Blocks.
  void run(const std::function<void()>& program);

  void pause(Duration longest) { loop_.sleep_for(Duration(loop_.random_below(longest.count()))); }

  // The system calls block. Errors from the mount are passed on, and ESTALE is `version_conflict`.
  Result<int> open(pid_t process, const std::string& name, int flags);
  int copy(int descriptor, pid_t to);  // As by `dup` or `fork`.
  Result<void> close(int descriptor);
  Result<void> stat(pid_t process, const std::string& name);
  Result<std::string> read(int descriptor, uint64_t offset = 0, size_t size = 1 << 20);
  // With `O_APPEND` the offset is ignored.
  Result<void> write(int descriptor, uint64_t offset, std::string_view data);
  // Through a mapping. False if that would go past the end.
  Result<bool> store(int descriptor, uint64_t offset, std::string_view data);
  Result<void> truncate(int descriptor, uint64_t size);
  Result<void> sync(int descriptor);
  // These do to the files what an exclusive lock does, but exclude nobody.
  Result<void> lock(int descriptor);
  Result<void> unlock(int descriptor);
  // As if every open file had been written under a lock that is now lost. It never blocks, and fences nobody.
  void lose_locks();

  // What wick-desk.so would answer by itself: the size, -1 for an absent name, or nothing. It never blocks,
  // and may be called while the machine is paused.
  std::optional<int64_t> ask_index(const std::string& name);

  // Answers the process's request early, as a fatal signal does, unless the mount has chosen to see it
  // through.
  void interrupt(pid_t process);
  void die(pid_t process, int signal);
  // Until the mount has dealt with every request, even those that it has answered.
  void settle();

 private:
  class Request;
  struct Page {
    std::string bytes;
    bool is_dirty = false;
  };
  struct Node {
    Node(Loop& loop, mount::InodeRef inode) : inode(std::move(inode)), lock(loop, 1), page_lock(loop, 1) {}

    mount::InodeRef inode;
    Semaphore lock;
    Semaphore page_lock;  // One for all its pages.
    std::map<uint64_t, std::shared_ptr<Page>> pages;
    uint64_t size = 0;
    bool is_size_fresh = false;
    uint64_t changes = 0;        // An answer's size is discarded if this has risen since the request.
    std::set<uint64_t> copying;  // The reads that have taken a page, and not yet the size.
  };
  struct Open {
    std::shared_ptr<Node> node;
    uint64_t handle = 0;
    int flags = 0;
    int copies = 1;
  };
  struct Descriptor {
    pid_t process = 0;
    std::shared_ptr<Open> open;
  };
  using NodeRef = std::shared_ptr<Node>;
  using Handler = std::function<Result<void>(Request&)>;

  Result<bool> in_turn(mount::Inode& file, Instant deadline, const std::function<bool()>& work) override;
  void prepare_turns() override {}
  Result<void> drop(const mount::Inode& file, uint64_t offset, size_t size, Instant deadline) override;
  void drop_attributes(const mount::Inode& inode) override;
  void lengthen(const mount::Inode& file, uint64_t size, char last, Instant deadline) override;
  void outwait_reads(mount::Inode& file, uint64_t old_size) override;
  bool outwait_fills(const mount::Inode& /*file*/) override { return true; }

  bool for_job() const override { return false; }
  pid_t process_of(pid_t thread) const override { return thread; }
  mount::Closer closer(pid_t thread) const override;
  bool has_ended(pid_t process) const override { return dying_.contains(process); }
  bool may_inspect(pid_t /*thread*/) const override { return true; }
  bool writes_to(pid_t /*thread*/, int /*descriptor*/, uint64_t /*number*/) const override { return false; }
  bool any_descriptor_writes_to(pid_t thread, uint64_t inode_number) const override;
  bool has_as_standard_error(pid_t /*process*/, uint64_t /*number*/) const override { return false; }
  bool has_mapped(pid_t /*process*/, uint64_t /*number*/) const override { return false; }

  void drain() override;
  mount::ReadsInHand& reads() override { return reads_; }

  void dawdle();
  Result<void> send(pid_t process, Handler handler);
  NodeRef node_of(const mount::Inode& inode) const;
  NodeRef remember(const mount::InodeRef& inode);
  void forget_unused();
  void resize(Node& node, uint64_t size);
  Result<NodeRef> look_up(pid_t process, const std::string& name);
  Result<std::shared_ptr<Open>> open_once(pid_t process, const std::string& name, int flags);
  Result<void> refresh_size(const Descriptor& descriptor);
  Result<std::shared_ptr<Page>> page_at(pid_t process, const NodeRef& node, uint64_t index);
  Result<void> send_write(pid_t process, const NodeRef& node, uint64_t offset, std::string data,
                          mount::WriteKind kind, uint64_t handle = 0);
  Result<void> write_back(const NodeRef& node, uint64_t first, uint64_t end);
  Result<void> write_back_all(const NodeRef& node);
  Result<void> set_size(const Descriptor& descriptor, uint64_t size, bool names_handle);

  Loop& loop_;
  Flaw flaw_;
  mount::Inodes inodes_;
  struct Watcher : NameWatcher {
    void drop(const Port& /*port*/, uint64_t /*object*/, std::string_view /*name*/) override {}
  } watcher_;
  Client client_;
  std::shared_ptr<void> watch_;
  mount::ClaimedDirectories claimed_;
  mount::ClaimedNames claimed_names_;
  mount::Committer committer_;
  mount::IndexFeeder index_;
  std::shared_ptr<void> mapped_index_;  // Null until a program has asked for it.
  size_t index_page_ = 0;
  struct Sink : mount::Sink {
    explicit Sink(mount::IndexFeeder& index) : index(index) {}
    void will_change(mount::Inode& file) override { index.will_change(file); }

    mount::IndexFeeder& index;
  } sink_{index_};
  size_t in_progress_ = 0;  // Of the requests.
  mount::ReadsInHand reads_{loop_};
  std::map<uint64_t, NodeRef> nodes_;
  std::map<int, Descriptor> descriptors_;
  int next_descriptor_ = 3;
  uint64_t next_read_ = 0;
  uint64_t changes_ = 0;  // Of all the nodes, since one may be forgotten and found again during a request.
  std::map<pid_t, int> dying_;  // Their signals.
  std::map<pid_t, std::weak_ptr<Request>> waiting_;
  std::deque<std::shared_ptr<Open>> releases_;  // Queued, and not yet dispatched.
  Signal changed_{loop_};
  std::optional<mount::Core> core_;
  Threads requests_{loop_};
  Threads programs_{loop_};
};

}  // namespace wick::test
