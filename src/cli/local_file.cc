#include "cli/local_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>

#include "platform/linux/descriptor.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

// SELinux labels every file, and its label is the machine's own.
bool has_extended_attributes(const Path& path) {
  constexpr char kLabel[] = "security.selinux";
  std::array<char, sizeof kLabel> names{};
  const ssize_t size = llistxattr(path.c_str(), names.data(), names.size());
  return size < 0 ? errno == ERANGE : size > 0 && std::string_view(names.data()) != kLabel;
}

// Reading the saved file back also shows that it has not been lost or revoked.
Result<void> compare_bytes(const Client& client, const Path& path, const File& saved) {
  Loop& loop = client.session.loop();
  const Descriptor input =
      offloaded(loop, [&] { return Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)); });
  if (!input) return fail(Code::io);
  std::string buffer;
  // With no bytes, it expects the end of the file.
  const auto expect = [&](std::string_view bytes) -> Result<void> {
    buffer.resize(std::max<size_t>(bytes.size(), 1));
    buffer.resize(WICK_TRY(offloaded(loop, [&] { return read_up_to(input.get(), buffer, path); })));
    return buffer == bytes ? Result<void>() : fail(Code::version_conflict);
  };
  WICK_TRY(
      Files(client).stream(saved, 0, saved.size, [&](const Bytes& bytes) { return expect(bytes.view()); }));
  return expect({});
}

}  // namespace

Duration since_epoch(const timespec& time) {
  constexpr time_t kFurthest = std::chrono::floor<std::chrono::seconds>(Duration::max()).count() - 1;
  return std::chrono::seconds(std::clamp(time.tv_sec, -kFurthest, kFurthest)) + Duration(time.tv_nsec);
}

NameOptions Local::attributes() const {
  return {.mode = status.st_mode & ALLPERMS, .modified = since_epoch(status.st_mtim).count()};
}

Result<Local> describe_folder(const Path& folder) {
  Local local{.path = folder, .has_extended_attributes = has_extended_attributes(folder / ".")};
  if (stat(folder.c_str(), &local.status) != 0) return system_error("cannot read " + folder.string());
  return local;
}

Result<std::vector<Local>> list_folder(const Path& folder) {
  std::vector<Local> found;
  std::error_code error;
  for (std::filesystem::directory_iterator at(folder, error); at != decltype(at)(); at.increment(error)) {
    Local local{.path = at->path(), .has_extended_attributes = has_extended_attributes(at->path())};
    std::error_code unread;
    if (lstat(local.path.c_str(), &local.status) != 0) unread.assign(errno, std::generic_category());
    if (S_ISLNK(local.status.st_mode)) local.points_to = std::filesystem::read_symlink(local.path, unread);
    if (unread) local.fault = system_error("cannot read " + local.path.string(), unread.value()).error();
    found.push_back(std::move(local));
  }
  if (error) return system_error("cannot list " + folder.string(), error.value());
  return found;
}

Result<void> require_same_names(const Local& folder) {
  const struct stat now = WICK_TRY(describe_folder(folder.path)).status;
  const auto marks = [](const struct stat& status) {
    return std::tuple(status.st_ino, since_epoch(status.st_mtim), since_epoch(status.st_ctim));
  };
  if (marks(now) == marks(folder.status)) return {};
  return fail(Code::version_conflict, "it changed while the tree was being read");
}

ssize_t read_some(int descriptor, std::span<char> buffer) {
  for (;;) {
    const ssize_t got = read(descriptor, buffer.data(), buffer.size());
    if (got >= 0 || (errno != EINTR && errno != EAGAIN)) return got;
    pollfd waiting{descriptor, POLLIN, 0};
    poll(&waiting, 1, -1);
  }
}

Result<size_t> read_up_to(int descriptor, std::span<char> buffer, const Path& path) {
  size_t filled = 0;
  while (filled < buffer.size()) {
    const ssize_t got = read_some(descriptor, buffer.subspan(filled));
    if (got == 0) break;
    if (got < 0) return system_error("cannot read " + path.string());
    filled += got;
  }
  return filled;
}

bool is_unchanged(const Client& client, const Local& local, const Entry& entry) {
  const NameOptions attributes = local.attributes();
  if (entry.modified != attributes.modified) return false;
  if (S_ISLNK(local.status.st_mode))
    return entry.kind == EntryKind::symlink && entry.content == local.points_to;
  if (entry.kind != EntryKind::file || entry.mode != attributes.mode ||
      std::cmp_not_equal(entry.size, local.status.st_size))
    return false;
  return compare_bytes(client, local.path, entry.file()).has_value();
}

void Losses::Kind::count(const Path& path) {
  if (names++ == 0) example = path;
}

void Losses::add(const Local& local) {
  if (local.status.st_uid != geteuid() || local.status.st_gid != getegid()) owners_.count(local.path);
  if (local.has_extended_attributes) extended_attributes_.count(local.path);
  if (S_ISREG(local.status.st_mode) && local.status.st_nlink > 1) hard_links_.count(local.path);
}

void Losses::add(const TarEntry& entry) {
  if (entry.has_other_owner) owners_.count(entry.path);
  if (entry.has_extended_attributes) extended_attributes_.count(entry.path);
}

std::string Losses::text() const {
  std::vector<std::string> parts;
  const auto describe = [&](const Kind& kind, std::string_view what) {
    if (kind.names == 0) return;
    parts.push_back(fmt::format("{} of {} name{}, such as {}", what, kind.names, kind.names == 1 ? "" : "s",
                                kind.example.string()));
  };
  describe(owners_, "the owners and groups");
  describe(extended_attributes_, "the extended attributes and ACLs");
  describe(hard_links_, "the hard links");
  return parts.empty() ? "" : fmt::format("not kept: {}", fmt::join(parts, "; "));
}

}  // namespace wick::cli
