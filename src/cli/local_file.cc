#include "cli/local_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "client/files/content.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

Duration since_epoch(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// SELinux labels every file, and its label is the machine's own.
bool has_extended_attributes(const Path& path) {
  constexpr char kLabel[] = "security.selinux";
  std::array<char, sizeof kLabel> names{};
  const ssize_t size = llistxattr(path.c_str(), names.data(), names.size());
  return size < 0 ? errno == ERANGE : size > 0 && std::string_view(names.data()) != kLabel;
}

// Whether the file's time shows that its content is unchanged. A time that Linux set itself, to the
// nanosecond, does. One that was set by hand, as by `cp -p` or `touch`, or that is rounded to the second,
// does not.
bool has_telling_time(const struct stat& status) {
  return status.st_mtim.tv_nsec != 0 && since_epoch(status.st_ctim) == since_epoch(status.st_mtim);
}

Result<std::vector<files::Hash>> hash_chunks(const Path& path) {
  const Descriptor input(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!input) return system_error("cannot open " + path.string());
  std::vector<char> chunk(files::kChunkSize);
  std::vector<files::Hash> hashes;
  while (const size_t size = WICK_TRY(read_up_to(input.get(), chunk, path)))
    hashes.push_back(files::sha256({chunk.data(), size}));
  return hashes;
}

}  // namespace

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
    if (lstat(local.path.c_str(), &local.status) != 0)
      return system_error("cannot read " + local.path.string());
    if (S_ISLNK(local.status.st_mode)) local.points_to = std::filesystem::read_symlink(local.path, error);
    if (error) break;
    found.push_back(std::move(local));
  }
  if (error) return system_error("cannot list " + folder.string(), error.value());
  return found;
}

Result<size_t> read_up_to(int descriptor, std::span<char> buffer, const Path& path) {
  size_t filled = 0;
  while (filled < buffer.size()) {
    const ssize_t got = read(descriptor, &buffer[filled], buffer.size() - filled);
    if (got == 0) break;
    if (got < 0 && errno != EINTR) return system_error("cannot read " + path.string());
    filled += std::max<ssize_t>(got, 0);
  }
  return filled;
}

Result<bool> is_unchanged(Loop& loop, const Local& local, const Entry& entry) {
  const NameOptions attributes = local.attributes();
  if (entry.modified != attributes.modified) return false;
  if (S_ISLNK(local.status.st_mode))
    return entry.kind == EntryKind::symlink && entry.content == local.points_to;
  if (entry.kind != EntryKind::file || entry.mode != attributes.mode ||
      std::cmp_not_equal(entry.size, local.status.st_size))
    return false;
  if (entry.size == 0 || has_telling_time(local.status)) return true;
  const std::vector<files::Hash> hashes = WICK_TRY(offloaded(loop, [&] { return hash_chunks(local.path); }));
  const Result<files::Content> content = files::Content::parse(entry.content);
  if (hashes.empty() || !content) return false;
  const std::vector<files::Chunk> nodes = files::build_nodes(loop, hashes);
  return content->root == (nodes.empty() ? hashes.front() : nodes.back().hash);
}

void Losses::add(const Local& local) {
  const auto count = [&](Kind& kind) {
    if (kind.names++ == 0) kind.example = local.path;
  };
  if (local.status.st_uid != geteuid() || local.status.st_gid != getegid()) count(owners_);
  if (local.has_extended_attributes) count(extended_attributes_);
  if (S_ISREG(local.status.st_mode) && local.status.st_nlink > 1) count(hard_links_);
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
