#include "mount/pages/shared_pages.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>

#include <charconv>
#include <csignal>

#include "mount/fuse/detached.h"
#include "mount/fuse/request.h"

namespace wick::mount {
namespace {

constexpr double kForEver = 1e9;  // In seconds.
// The limit is so high that asking for pages never has to wait for an answer.
constexpr unsigned kMaxBackgroundRequests = 0xffff;
constexpr size_t kMostRefreshed = 65536;
constexpr Duration kReaderCheckPeriod = 2ms;

SharedPages& pages_of(fuse_req_t request) { return *static_cast<SharedPages*>(fuse_req_userdata(request)); }

Result<Descriptor> mount_nowhere(int device) {
  const Descriptor context(fsopen("fuse", FSOPEN_CLOEXEC));
  const auto set = [&](const char* key, const std::string& value) {
    return fsconfig(context.get(), FSCONFIG_SET_STRING, key, value.c_str(), 0) == 0;
  };
  const bool made = context && set("fd", std::to_string(device)) && set("rootmode", "40500") &&
                    set("user_id", std::to_string(getuid())) && set("group_id", std::to_string(getgid())) &&
                    fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0;
  constexpr unsigned kAttributes =
      MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOATIME;
  Descriptor root(made ? fsmount(context.get(), FSMOUNT_CLOEXEC, kAttributes) : -1);
  if (!root) return system_error("cannot mount the shared pages");
  return root;
}

// FUSE names the system thread that made a request. Only this node's own threads ask for pages that no job is
// reading yet.
bool is_ours(pid_t thread) { return tgkill(getpid(), thread, 0) == 0; }

}  // namespace

Result<std::unique_ptr<SharedPages>> SharedPages::mount(LinuxLoop& loop) {
  Descriptor device(::open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device) return system_error("cannot open /dev/fuse");
  auto pages = std::make_unique<SharedPages>(loop, WICK_TRY(mount_nowhere(device.get())));
  pages->connection_ = WICK_TRY(Connection::take_over(loop, device.release(), operations(), pages.get()));
  pages->connection_->listen([](const fuse_in_header&) {}, [] {});
  return pages;
}

SharedPages::SharedPages(LinuxLoop& loop, Descriptor root)
    : loop_(loop),
      opener_(loop, std::move(root)),
      proc_(::open("/proc", O_RDONLY | O_DIRECTORY | O_CLOEXEC)),
      processes_(loop, proc_.get(), /*for_job=*/false),
      threads_(loop) {}

// Linux stops asking about opens and closes once they have been refused with ENOSYS.
const fuse_lowlevel_ops& SharedPages::operations() {
  static const fuse_lowlevel_ops table = {
      .init =
          [](void*, fuse_conn_info* connection) {
            connection->want = connection->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_EXPLICIT_INVAL_DATA);
            connection->max_write = kMaxWrite;
            connection->max_background = connection->congestion_threshold = kMaxBackgroundRequests;
          },
      .lookup = [](fuse_req_t request, fuse_ino_t,
                   const char* name) { pages_of(request).on_lookup(request, name); },
      .forget =
          [](fuse_req_t request, fuse_ino_t id, uint64_t lookups) {
            pages_of(request).drop_references(id, lookups);
            fuse_reply_none(request);
          },
      .getattr =
          [](fuse_req_t request, fuse_ino_t id, fuse_file_info*) {
            const struct stat attributes = pages_of(request).attributes(id);
            fuse_reply_attr(request, &attributes, kForEver);
          },
      .open = [](fuse_req_t request, fuse_ino_t, fuse_file_info*) { fuse_reply_err(request, ENOSYS); },
      .read = [](fuse_req_t request, fuse_ino_t id, size_t size, off_t offset,
                 fuse_file_info*) { pages_of(request).on_read(request, id, offset, size); },
  };
  return table;
}

Result<std::shared_ptr<SharedFile>> SharedPages::open(const Client& client, const File& saved,
                                                      std::shared_ptr<Reading> reading) {
  const files::OpenFile file = WICK_TRY(files::OpenFile::from(saved));
  const auto [place, is_new] = ids_.try_emplace(file.key({}), last_id_ + 1);
  const uint64_t id = place->second;
  if (is_new) known_[++last_id_].file = std::make_shared<SharedFile>(loop_, threads_, id, file);
  ++known_.at(id).references;
  const Finally done([&] { drop_references(id, 1); });
  Descriptor descriptor = WICK_TRY(opener_.open(id, client.deadline()));
  if (const auto now = ids_.find(file.key({})); now == ids_.end() || now->second != id)
    return fail(Code::busy, "the shared file has gone on to a later version");
  // With this, Linux asks for a whole chunk in one request.
  posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_SEQUENTIAL);
  return known_.at(id).file->add_reader(std::move(descriptor), client, file, std::move(reading));
}

Result<void> SharedPages::refresh(SharedFile& shared, const Entry& entry, uint64_t serial, Instant deadline) {
  const files::OpenFile file = WICK_TRY(files::OpenFile::from(entry.file()));
  const Semaphore::Held turn = shared.take_turn();
  if (shared.key() != file.key({}) && shared.is_older_than(entry.version)) {
    stop_sharing(shared);
    if (refreshed_.size() == kMostRefreshed) refreshed_.clear();
    refreshed_.insert(serial);
    for (; !shared.all_readers_lock(serial); loop_.sleep_for(kReaderCheckPeriod)) {
      if (loop_.now() >= deadline)
        return fail(Code::busy, "another job of this processor is reading the old version without a lock");
    }
    shared.become(file, entry.version);
    shared.has_old_pages = true;
  }
  if (!shared.has_old_pages) return {};
  const auto drop_pages = [session = connection_->session(), id = shared.id()] {
    fuse_lowlevel_notify_inval_inode(session.get(), id, 0, 0);
  };
  if (!run_detached(loop_, deadline, drop_pages))
    return fail(Code::io, "Linux did not drop the file's old pages");
  WICK_TRY(opener_.look_up(shared.id(), deadline));
  shared.has_old_pages = false;
  return {};
}

void SharedPages::stop_sharing(const SharedFile& shared) {
  if (const auto found = ids_.find(shared.key()); found != ids_.end() && found->second == shared.id())
    ids_.erase(found);
}

void SharedPages::drop_references(uint64_t id, uint64_t count) {
  const auto found = known_.find(id);
  if (found == known_.end()) return;
  found->second.references -= count;
  if (found->second.references > 0) return;
  stop_sharing(*found->second.file);
  known_.erase(found);
}

struct stat SharedPages::attributes(uint64_t id) const {
  struct stat attributes = {};
  attributes.st_ino = id;
  attributes.st_nlink = 1;
  attributes.st_mode = (id == FUSE_ROOT_ID ? S_IFDIR : S_IFREG) | S_IRUSR | S_IXUSR;
  attributes.st_size = id == FUSE_ROOT_ID ? 0 : static_cast<off_t>(known_.at(id).file->size());
  return attributes;
}

void SharedPages::on_lookup(fuse_req_t request, std::string_view name) {
  uint64_t id = 0;
  std::from_chars(name.begin(), name.end(), id);
  const auto found = known_.find(id);
  if (found == known_.end()) {
    fuse_reply_err(request, ENOENT);
    return;
  }
  const fuse_entry_param entry = {
      .ino = id, .attr = attributes(id), .attr_timeout = kForEver, .entry_timeout = kForEver};
  if (fuse_reply_entry(request, &entry) == 0) ++found->second.references;
}

void SharedPages::on_read(fuse_req_t raw, uint64_t id, uint64_t offset, size_t size) {
  threads_.spawn([=, file = known_.at(id).file, request = std::make_unique<Request>(loop_, processes_, raw)] {
    using enum SharedFile::Cause;
    const auto parts = file->read(offset, size, is_ours(request->thread()) ? guess : demand);
    parts ? request->answer_in_parts(*parts) : request->refuse(parts.error());
  });
}

}  // namespace wick::mount
