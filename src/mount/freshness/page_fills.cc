#include "mount/freshness/page_fills.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "mount/fuse/request.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/helper_thread.h"

namespace wick::mount {
namespace {

// Added to the count of fills that are over when the thread ends, so that nobody waits for it.
constexpr uint64_t kAllOver = uint64_t{1} << 62;

// Gives this thread a table of descriptors of its own, with only these two and the standard error.
bool keep_only(int one, int other) {
  const auto [low, high] = std::minmax(one, other);
  if (close_range(high + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  close_range(low + 1, high - 1, 0);
  close_range(STDERR_FILENO + 1, low - 1, 0);
  close_range(STDIN_FILENO, STDOUT_FILENO, 0);
  return true;
}

// Closes the original.
Descriptor clone_of(int fuse) {
  const Descriptor original(fuse);
  Descriptor clone(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  return clone && ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &fuse) == 0 ? std::move(clone) : Descriptor();
}

struct Fill {
  uint64_t inode = 0;
  uint64_t offset = 0;
  std::vector<Bytes> pages;

  // An error can be ignored: Linux asks for whatever it lacks.
  void send(const Descriptor& connection) const {
    struct {
      fuse_out_header header;
      fuse_notify_store_out store;
    } lead = {{.error = FUSE_NOTIFY_STORE}, {.nodeid = inode, .offset = offset}};
    std::vector<iovec> parts = {{&lead, sizeof lead}};
    for (const Bytes& part : pages) {
      parts.push_back({const_cast<char*>(part.data()), part.size()});
      lead.store.size += part.size();
    }
    lead.header.len = sizeof lead + lead.store.size;
    std::ignore = writev(connection.get(), parts.data(), static_cast<int>(parts.size()));
  }
};

}  // namespace

// It is shared by the loop and the thread, either of which may end first. So it owns no descriptor.
struct PageFills::Filler {
  void run(int fuse, int doorbell) {
    std::unique_lock lock(mutex);
    if (stopping) return;
    const bool is_apart = keep_only(fuse, doorbell);
    const Descriptor connection = is_apart ? clone_of(fuse) : Descriptor();
    while (connection) {
      called.wait(lock, [this] { return stopping || !waiting.empty(); });
      if (stopping) break;
      const Fill fill = std::move(waiting.front());
      waiting.pop_front();
      lock.unlock();
      fill.send(connection);
      eventfd_write(doorbell, 1);
      lock.lock();
    }
    eventfd_write(doorbell, kAllOver);
  }

  std::mutex mutex;
  std::condition_variable called;
  std::deque<Fill> waiting;  // Each has a request of Linux's waiting for it.
  bool stopping = false;
};

bool PageFills::possible() const { return ended_ < kAllOver; }

void PageFills::answer(Request& request, uint64_t inode, files::Extent pages, std::vector<Bytes> bytes) {
  for (uint64_t left = pages.size(); Bytes & part : bytes) left -= (part = part.slice(0, left)).size();
  const Bytes first = bytes.front().slice(0, getpagesize());
  bytes.front() = bytes.front().slice(first.size());
  // Fills take turns, and an earlier one may be waiting for this very page.
  const bool is_awaited = std::ranges::any_of(under_way_, [&](const UnderWay& other) {
    return other.inode == inode && other.pages.begin <= pages.begin && pages.begin < other.pages.end;
  });
  // The page stays locked until it is answered, so Linux cannot drop the file's pages in the midst of the
  // fill.
  if (!is_awaited && request.see_through())
    fill(inode, {pages.begin + first.size(), pages.end}, std::move(bytes));
  request.answer(first.view());
}

void PageFills::fill(uint64_t inode, files::Extent pages, std::vector<Bytes> bytes) {
  if (possible() && !filler_) start();
  if (!possible()) return;
  {
    const std::scoped_lock lock(filler_->mutex);
    filler_->waiting.push_back({inode, pages.begin, std::move(bytes)});
  }
  filler_->called.notify_one();
  under_way_.push_back({inode, pages, ++begun_});
  ++loop_.counter("mount_page_fills_total");
  await_fills(inode, kNever);
}

void PageFills::start() {
  filler_ = std::make_shared<Filler>();
  doorbell_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!doorbell_ || !start_helper_thread(std::bind_front(&Filler::run, filler_, fuse_, doorbell_.get())))
    return stop();
  watch_ = loop_.watch(doorbell_.get(), [this] {
    if (eventfd_t count = 0; eventfd_read(doorbell_.get(), &count) == 0) ended_ += count;
    while (!under_way_.empty() && under_way_.front().number <= ended_) under_way_.pop_front();
    progress_.notify_all();
  });
}

bool PageFills::outwait(uint64_t inode, Instant deadline) {
  if (before_change) before_change(inode);
  return await_fills(inode, deadline);
}

bool PageFills::await_fills(uint64_t inode, Instant deadline) {
  uint64_t last = 0;
  for (const UnderWay& fill : under_way_) last = fill.inode == inode ? fill.number : last;
  return ended_ >= last || progress_.wait_for([&] { return ended_ >= last; }, deadline);
}

void PageFills::stop() {
  ended_ = kAllOver;
  progress_.notify_all();
  if (!filler_) return;
  const std::scoped_lock lock(filler_->mutex);
  filler_->stopping = true;
  filler_->called.notify_one();
}

}  // namespace wick::mount
